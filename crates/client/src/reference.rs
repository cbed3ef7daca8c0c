//! References as people write them.

use tidewater_chain::Reference;

/// Why text is no reference.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a reference is printable text of 1 to 16 bytes in UTF-8, a UUID, or 32 hex digits")]
pub struct BadReference;

/// Reads 32 hex digits, with or without dashes, or else text, which is padded with zero bytes.
pub fn parse_reference(text: &str) -> Result<Reference, BadReference> {
    let mut reference = Reference([0; 16]);
    match reference.0.get_mut(..text.len()) {
        Some(start) if is_printable(text) => start.copy_from_slice(text.as_bytes()),
        _ if text.contains(['x', 'X']) => return Err(BadReference),
        _ => return text.replace('-', "").parse().map_err(|_| BadReference),
    }
    Ok(reference)
}

/// The inverse of [`parse_reference`]. A stranger may have chosen the bytes, so any that could steer a terminal or hide are
/// given in hex, and so is a UUID. Text and a UUID can have the same bytes, so a program should compare the bytes, or their hex.
pub fn reference_text(reference: &Reference) -> String {
    let text = str::from_utf8(&reference.0).map(|text| text.trim_end_matches('\0'));
    text.ok()
        .filter(|text| is_printable(text) && !is_uuid(text.as_bytes()))
        .map_or_else(|| reference.to_string(), str::to_owned)
}

/// Whether these bytes, less their padding, are a random UUID: one of version 4 or 7. Next to none ends in two zero bytes.
fn is_uuid(bytes: &[u8]) -> bool {
    bytes.len() > 14 && matches!(bytes[6] >> 4, 4 | 7) && bytes[8] >> 6 == 0b10
}

fn is_printable(text: &str) -> bool {
    let unquoted = text.replace(['\\', '\'', '"'], "_");
    !text.is_empty() && text.trim() == text && unquoted.escape_debug().eq(unquoted.chars())
}

#[test]
fn a_reference_reads_back_as_it_was_written() {
    for text in [
        "7",
        "Rechnung März 7",
        "Entreprésumé",
        "e2b6aa444a5841c6ab795839532d2f4b",
        "INV-2027-0001",
        "0123456789abcdef",
        "Löhne \"März\"",
        "वेतन",
        &"1b".repeat(16),
        &"0".repeat(32),
    ] {
        assert_eq!(reference_text(&parse_reference(text).unwrap()), text);
    }
    for text in ["", " a", "a\0", "a\nb", "\u{202e}a", "seventeen letters", "ééééééééé"] {
        assert_eq!(parse_reference(text), Err(BadReference), "{text:?}");
    }
    assert_eq!(parse_reference("11111111-1111-1111-1111-111111111111"), Ok(Reference([0x11; 16])));
}
