//! Whoever reads a file after `verify`, with whatever parser, must find in it only what was checked, and spelt so.

use anyhow::{Result, bail, ensure};
use serde_json::Value;

/// Checks that `text`, which parses as `document`, says no more than `checked`.
pub(super) fn says_only(text: &str, document: &Value, checked: &Value) -> Result<()> {
    check_part(document, checked, "")?;
    // A field that parsing has dropped takes its quotation marks along.
    let (parsed, quotes) = (document.to_string(), |text: &str| text.matches('"').count());
    ensure!(!parsed.contains("\\\""), "it has a quotation mark within a string");
    ensure!(quotes(text) == quotes(&parsed), "it has a field twice");
    // Only a file's name can need an escape.
    let strings = || text.split('"').skip(1).step_by(2);
    let mut with_previous = strings().zip([""].into_iter().chain(strings()));
    ensure!(
        with_previous
            .all(|(string, previous)| !string.contains('\\')
                || (previous == "file" && document["file"] != "file")),
        "it has a letter as an escape"
    );
    Ok(())
}

/// Checks that `part` is `whole`, but for fields that it leaves out.
fn check_part(part: &Value, whole: &Value, place: &str) -> Result<()> {
    match (part, whole) {
        (Value::Object(part), Value::Object(whole)) => part.iter().try_for_each(|(name, value)| {
            let place = format!("{place}.{}", name.escape_default());
            let Some(whole) = whole.get(name) else { bail!("its field `{place}` is not proven") };
            check_part(value, whole, &place)
        }),
        (Value::Array(part), Value::Array(whole)) if part.len() == whole.len() => {
            (0..part.len()).try_for_each(|at| check_part(&part[at], &whole[at], &format!("{place}[{at}]")))
        }
        _ if part == whole => Ok(()),
        _ => bail!("its field `{place}` has a value in an unusual spelling"),
    }
}
