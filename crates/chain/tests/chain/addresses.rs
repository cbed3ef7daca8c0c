//! No slip of the hand gives another address.

use std::collections::BTreeSet;

use bech32::{Bech32, Bech32m, ByteIterExt, Fe32, Fe32IterExt, Hrp};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use proptest::prelude::*;
use tidewater_chain::BadAddress::{Hex, Length, Prefix, Typo};
use tidewater_chain::testing::account_key;
use tidewater_chain::{Address, BadAddress};

/// A name, a text, and what it must be read as.
pub(crate) fn cases() -> Vec<(&'static str, String, Result<Address, BadAddress>)> {
    let address = account_key(0).address();
    let (text, hex, tide) = (address.to_string(), const_hex::encode(address.0), Hrp::parse("tide").unwrap());
    let under = |prefix, key: &[u8]| bech32::encode::<Bech32m>(Hrp::parse(prefix).unwrap(), key).unwrap();
    let replaced = |at: usize, by: &str| format!("{}{by}{}", &text[..at], &text[at + 1..]);
    let mut padded: Vec<_> = address.0.into_iter().bytes_to_fes().collect();
    padded[51] += Fe32::P;
    let with_a_k = (0..).map(|n| account_key(n).address().to_string()).find(|it| it.contains('k')).unwrap();
    vec![
        ("an address", text.clone(), Ok(address)),
        ("in capitals, as in a QR code", text.to_uppercase(), Ok(address)),
        ("the key of zeros", under("tide", &[0; 32]), Ok(Address([0; 32]))),
        ("one wrong character", replaced(20, if &text[20..21] == "q" { "p" } else { "q" }), Err(Typo)),
        ("a letter that bech32m lacks", replaced(20, "o"), Err(Typo)),
        ("a Kelvin sign for a K", with_a_k.to_uppercase().replacen('K', "\u{212a}", 1), Err(Typo)),
        ("mixed case", replaced(0, "T"), Err(Typo)),
        ("the older checksum, bech32", bech32::encode::<Bech32>(tide, &address.0).unwrap(), Err(Typo)),
        ("spare bits set", padded.into_iter().with_checksum::<Bech32m>(&tide).chars().collect(), Err(Typo)),
        ("a longer prefix", under("tide1x", &[0; 31]), Err(Typo)),
        ("a character left out", replaced(20, ""), Err(Length)),
        ("a space at the end", format!("{text} "), Err(Length)),
        ("a shorter key", under("tide", &address.0[..31]), Err(Length)),
        ("another prefix", under("time", &address.0), Err(Prefix)),
        ("nothing", String::new(), Err(Prefix)),
        ("the key in hex", hex.clone(), Err(Hex)),
        ("the same after 0x", format!("0x{hex}"), Err(Hex)),
    ]
}

#[test]
fn each_text_gets_its_verdict_also_in_json() {
    for (name, text, verdict) in cases() {
        assert_eq!(text.parse(), verdict, "{name}");
        assert_eq!(serde_json::from_value(text.into()).ok(), verdict.ok(), "{name}");
    }
}

proptest! {
    #[test]
    fn the_library_reads_every_text_as_we_do(key: [u8; 32], capitals: bool, at in 0..70_usize, letter in 0..128_u8) {
        let mut text = Address(key).to_string().into_bytes();
        if capitals {
            text.make_ascii_uppercase();
        }
        text.get_mut(at).into_iter().for_each(|it| *it = letter);
        let text = String::from_utf8(text).unwrap();
        let theirs = bech32::decode(&text).ok().map(|(_, key)| key);
        prop_assert_eq!(text.parse::<Address>().ok().map(|it| it.0.to_vec()), theirs);
    }
}

fn is_of_small_order(address: &Address) -> bool {
    CompressedEdwardsY(address.0).decompress().is_some_and(|point| point.is_small_order())
}

/// Every way to write a point of small order, by the curve's own arithmetic. Only a `y` below 19 has a second form.
pub(crate) fn of_small_order() -> BTreeSet<Address> {
    let unreduced = (0xed..=0xff).map(|low| std::array::from_fn(|at| if at == 0 { low } else { 0xff }));
    let keys = EIGHT_TORSION.iter().map(|point| point.compress().0).chain(unreduced);
    let signed = |key: [u8; 32], sign| {
        Address(std::array::from_fn(|at| if at == 31 { key[31] & 0x7f | sign } else { key[at] }))
    };
    keys.flat_map(|key| [signed(key, 0), signed(key, 0x80)]).filter(is_of_small_order).collect()
}

#[test]
fn every_address_of_small_order_is_known_and_none_of_their_neighbours() {
    assert_eq!(of_small_order().len(), 14);
    for address in of_small_order() {
        assert!(address.has_small_order());
        for bit in 0..256 {
            let mut neighbour = address;
            neighbour.0[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(neighbour.has_small_order(), is_of_small_order(&neighbour), "{neighbour}");
        }
    }
}

proptest! {
    #[test]
    fn up_to_four_wrong_characters_never_give_another_address(
        key: [u8; 32],
        slips in prop::collection::vec((0..63usize, "[0-9a-z]"), 1..=4),
    ) {
        let text = Address(key).to_string();
        let mut typed = text.clone();
        slips.iter().for_each(|(at, letter)| typed.replace_range(*at..=*at, letter));
        prop_assert_eq!(text.parse(), Ok(Address(key)));
        prop_assert_eq!(typed.parse::<Address>().is_ok(), typed == text);
    }
}

/// Some of the addresses that are no point of the curve.
pub(crate) fn of_no_key() -> Vec<Address> {
    let all = (0..=u8::MAX).map(|byte| Address([byte; 32]));
    all.filter(|it| CompressedEdwardsY(it.0).decompress().is_none()).take(3).collect()
}
