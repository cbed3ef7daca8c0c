//! Where an API is. Providers put a password or a key in the URL, so only its scheme, host and port are ever shown,
//! and of the host nothing that looks like a key.

use std::fmt;
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::header::AUTHORIZATION;
use hyper::http::request::Builder;
use hyper::http::uri::Authority;
use hyper::{Method, Request, Uri};
use percent_encoding::percent_decode_str;

/// Text that is not the address of an API. It is not quoted, for it may hold a secret.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "this is not a validator's address; write it as HOST:PORT, http://HOST:PORT or https://[USER:PASSWORD@]HOST[/PATH], \
     with no query, and percent-encode any punctuation in a password"
)]
pub struct BadUrl(());

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Location {
    /// The scheme, the host and perhaps a port.
    origin: String,
    /// What goes before each route.
    path: String,
    /// The value of the `Authorization` header.
    credentials: Option<String>,
}

impl Location {
    pub(crate) fn is_tls(&self) -> bool {
        self.origin.starts_with("https:")
    }

    pub(crate) fn has_secret(&self) -> bool {
        !self.path.is_empty() || self.credentials.is_some() || without_host_keys(&self.origin) != self.origin
    }

    pub(crate) fn request(&self, method: Method, route: &str) -> Builder {
        let request = Request::builder().method(method).uri(format!("{}{}{route}", self.origin, self.path));
        self.credentials.iter().fold(request, |request, it| request.header(AUTHORIZATION, it))
    }

    fn parse(text: &str) -> Option<Self> {
        let uri: Uri =
            if text.contains("://") { text.parse() } else { format!("http://{text}").parse() }.ok()?;
        let scheme = uri.scheme_str().filter(|it| matches!(*it, "http" | "https"))?;
        let authority = uri.authority()?.as_str();
        let (user, place) =
            authority.rsplit_once('@').map_or((None, authority), |(user, it)| (Some(user), it));
        // A password with a bare comma, slash or hash in it would otherwise pass, in part, for a host and a port.
        let is_whole = has_host_and_good_port(uri.authority()?) && !uri.path().contains('@');
        (is_whole && !text.contains(['?', '#'])).then(|| Self {
            origin: format!("{scheme}://{place}"),
            path: uri.path().trim_end_matches('/').to_owned(),
            credentials: user.map(basic_credentials),
        })
    }
}

/// A port that is no number up to 65535 would pass for the scheme's default.
pub(crate) fn has_host_and_good_port(authority: &Authority) -> bool {
    let (host, place) = (authority.host(), authority.as_str().rsplit('@').next());
    !host.is_empty() && (place == Some(host) || authority.port().is_some())
}

/// Whether a part of a host's name looks random: 16 letters and digits in a row, or a UUID.
fn may_be_key(label: &str) -> bool {
    let is_random = |word: &str| word.len() >= 16 && word.contains(|it: char| it.is_ascii_digit());
    let is_uuid = label.len() == 36 && label.bytes().all(|it| it.is_ascii_hexdigit() || it == b'-');
    is_uuid || label.split(|it: char| !it.is_ascii_alphanumeric()).any(is_random)
}

/// `text` with `...` for each such part of a host's name.
pub(crate) fn without_host_keys(text: &str) -> String {
    let ends_label = |letter: char| !letter.is_ascii_alphanumeric() && !"-_".contains(letter);
    String::from_iter(text.split_inclusive(ends_label).flat_map(|piece| {
        let label = piece.trim_end_matches(ends_label);
        [if may_be_key(label) { "..." } else { label }, &piece[label.len()..]]
    }))
}

/// As RFC 7617 has them.
fn basic_credentials(user: &str) -> String {
    let pair = percent_decode_str(user).chain((!user.contains(':')).then_some(b':'));
    format!("Basic {}", BASE64_STANDARD.encode(Vec::from_iter(pair)))
}

impl FromStr for Location {
    type Err = BadUrl;

    fn from_str(text: &str) -> Result<Self, BadUrl> {
        Self::parse(text.trim()).ok_or(BadUrl(()))
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", without_host_keys(&self.origin), if self.path.is_empty() { "" } else { "/..." })
    }
}

impl fmt::Debug for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_is_shown_without_its_user_password_and_path() {
        for (text, shown) in [
            (" 127.0.0.1:8700/ ", "http://127.0.0.1:8700"),
            ("https://shop:secret@node.example", "https://node.example"),
            ("shop:se@cret@[::1]:8700/secret/", "http://[::1]:8700/..."),
            ("https://k3y0123456789abcdef.node.example:8700", "https://....node.example:8700"),
            ("123e4567-e89b-42d3-a456-426614174000.example", "http://....example"),
            (
                "tidewater-validator-12.eu-central-1.example",
                "http://tidewater-validator-12.eu-central-1.example",
            ),
            ("https://secret@node.example/v2/secret", "https://node.example/..."),
        ] {
            let location: Location = text.parse().unwrap();
            assert_eq!([format!("{location}"), format!("{location:?}")], [shown; 2]);
        }
    }

    #[test]
    fn the_password_is_sent_as_basic_credentials_and_the_path_goes_before_the_route() {
        let location: Location = "http://Aladdin:open%20sesame@node.example:81/key/".parse().unwrap();
        let request = location.request(Method::GET, "/health").body(()).unwrap();
        assert_eq!(request.uri(), "http://node.example:81/key/health");
        assert_eq!(request.headers()[AUTHORIZATION], "Basic QWxhZGRpbjpvcGVuIHNlc2FtZQ==");
    }

    #[test]
    fn a_url_whose_secret_could_pass_for_a_host_is_refused() {
        for text in ["shop:sec", "shop:12/34@host", "shop:12#34@host", "host/?key=secret", "ftp://host", ""] {
            assert_eq!(text.parse::<Location>(), Err(BadUrl(())), "{text}");
        }
    }
}
