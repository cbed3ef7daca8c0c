//! Keeps secrets out of errors and logs, wherever a user has put them.
//!
//! A key looks just like a hash, which messages must be able to show. So what is hidden is what the user gave: [`suspect`]
//! is told of every argument, variable and config, and [`hide`] is applied to all that goes to stderr. What a parser quotes of
//! any other file goes through [`without_keys`].

use std::collections::BTreeSet;

use parking_lot::RwLock;
use tidewater_client::Endpoint;

const HIDDEN: &str = "[hidden as a possible secret]";
/// A webhook's shortest secret has so many.
const KEY_LETTERS: usize = 32;
/// A key has 64, and a reference 32.
const HEX_KEY_LETTERS: usize = 40;
/// A mistyped or wrapped key is in parts.
const PART_LETTERS: usize = 24;

static SUSPECTS: RwLock<BTreeSet<String>> = RwLock::new(BTreeSet::new());

/// From now on, [`hide`] hides each word of `text` that may be a key, or a URL with a secret.
pub fn suspect(text: &str) {
    let words = text.split(|it: char| it.is_whitespace() || "\"'".contains(it));
    // A password may have a space or a comma in it.
    let urls = words.chain((!text.contains('\n')).then_some(text)).filter(|it| is_url(it));
    let is_secret = |part: &&str| part.contains([':', '@']) && !is_public_url(part);
    let parts =
        urls.flat_map(|url| url.split(',').map(str::trim).filter(is_secret).flat_map(move |it| [it, url]));
    let words = text.split(|it: char| !is_base64(it) && !"._-".contains(it));
    let keys = words
        .map(|it| it.trim_matches(['.', '-']).trim_start_matches("whsec_"))
        .filter(|it| may_be_key(it, text));
    parts.chain(keys).for_each(condemn);
}

/// From now on, [`hide`] hides `text`.
pub fn condemn(text: &str) {
    let json = serde_json::Value::from(text).to_string();
    SUSPECTS.write().extend([text.to_owned(), json[1..json.len() - 1].to_owned()]);
}

/// `message` without what is suspected.
pub fn hide(message: &str) -> String {
    let suspects = SUSPECTS.read();
    let mut found = Vec::from_iter(suspects.iter().filter(|it| message.contains(*it)));
    // One may be a part of another.
    found.sort_by_key(|it| it.len());
    found.iter().rev().fold(message.to_owned(), |message, it| message.replace(*it, HIDDEN))
}

/// `quotation` without any word that may be a key or a large part of one, or a URL with a secret.
pub fn without_keys(quotation: &str) -> String {
    let is_in_url = |it: char| !it.is_whitespace() && !"\"'`".contains(it);
    let text = hide_words(quotation, is_in_url, |it| is_url(it) && !is_public_url(it));
    hide_words(&text, is_base64, |it| it.len() >= PART_LETTERS && !is_address(it))
}

fn hide_words(text: &str, is_letter: impl Fn(char) -> bool, is_secret: impl Fn(&str) -> bool) -> String {
    String::from_iter(text.split_inclusive(|it| !is_letter(it)).flat_map(|piece| {
        let word = piece.trim_end_matches(|it| !is_letter(it));
        [if is_secret(word) { HIDDEN } else { word }, &piece[word.len()..]]
    }))
}

fn is_url(word: &str) -> bool {
    word.split_once(':').is_some_and(|(_, rest)| rest.starts_with("//") || rest.contains('@'))
}

fn is_public_url(word: &str) -> bool {
    word.parse::<Endpoint>().is_ok_and(|it| !it.has_secret())
}

fn may_be_key(word: &str, text: &str) -> bool {
    // Base64 has slashes, as a path has, but also many capitals, and mostly padding.
    let has_capitals = word.bytes().filter(u8::is_ascii_uppercase).count() * 5 > word.len();
    let is_path = || word.contains('/') && !has_capitals && !text.contains(&format!("{word}="));
    word.len() >= if word.bytes().all(|it| it.is_ascii_hexdigit()) { HEX_KEY_LETTERS } else { KEY_LETTERS }
        && word.chars().all(is_base64)
        && !is_address(word)
        && !is_path()
}

fn is_base64(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || "+/".contains(letter)
}

fn is_address(word: &str) -> bool {
    word.get(..5).is_some_and(|it| it.eq_ignore_ascii_case("tide1"))
}
