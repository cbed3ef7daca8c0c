//! The pieces of HTML that every page is made of.

/// A whole page, which needs no other file.
pub(crate) fn page(title: &str, body: &str) -> String {
    format!(
        "<!doctype html><html lang=en><meta charset=utf-8><meta name=viewport content='width=device-width'>\
         <title>{title}</title><style>{}</style>{body}</html>\n",
        include_str!("style.css")
    )
}

pub(crate) fn section(title: &str, note: &str, body: String) -> String {
    format!("<h2>{title}</h2><p class=note>{note}</p>{body}\n")
}

/// Something that is folded away until the reader asks for it.
pub(crate) fn folded(title: &str, body: &str) -> String {
    format!("<details><summary>{title}</summary>{body}</details>")
}

pub(crate) fn table(class: &str, heads: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let heads: String = heads.iter().map(|head| format!("<th>{head}")).collect();
    let rows: String = rows.into_iter().map(|cells| format!("<tr><td>{}", cells.join("<td>"))).collect();
    format!("<table class={class}><tr>{heads}{rows}</table>")
}

pub(crate) fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}

/// With that many decimals, and commas between the thousands.
pub(crate) fn number(value: f64, decimals: usize) -> String {
    let mut text = format!("{:.decimals$}", value.abs());
    let point = text.find('.').unwrap_or(text.len());
    (1..point).rev().skip(2).step_by(3).for_each(|place| text.insert(place, ','));
    if value < 0.0 { format!("−{text}") } else { text }
}

/// A wait in milliseconds, of which `None` is the infinite one.
pub(crate) fn wait(ms: Option<f64>) -> String {
    ms.map_or("never".to_owned(), |ms| format!("{} ms", number(ms, 0)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thousands_are_set_apart() {
        let texts =
            [(0.0, 0), (999.6, 0), (123.456, 2), (1_234_567.0, 1)].map(|(it, decimals)| number(it, decimals));
        assert_eq!(texts, ["0", "1,000", "123.46", "1,234,567.0"]);
    }
}
