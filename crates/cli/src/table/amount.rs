//! A row's amount, and what may put it in doubt.

use std::num::{IntErrorKind, NonZeroU64};

use anyhow::{Context, Result, anyhow};
use tidewater_chain::Currency;

use super::records::quoted;

/// Codes that are also names or words, such as BOB and ALL, are left out.
const COMMON_CURRENCIES: &str = "$ € £ ¥ ₹ US$ R$ kr Euro euro euros dollars AED AUD BRL BTC CAD CHF CNY CZK DKK ETH EUR GBP HKD HUF \
    IDR INR JPY KRW MXN NGN NOK NZD PLN SEK SGD USD USDC USDT ZAR";

/// Without its currency, only digits will do. `1.000` and `1,000` each have two meanings, `12.00` is not in the smallest unit, and `1.23E+11` has
/// lost digits.
pub(super) fn parse_amount(cell: &str, currency: Option<Currency>) -> Result<NonZeroU64> {
    if currency.is_some() && cell.parse::<u64>().is_err_and(|it| *it.kind() == IntErrorKind::InvalidDigit) {
        let units = tidewater_chain::parse_amount(cell, currency)
            .with_context(|| format!("the amount {}", quoted(cell)))?;
        return parse_amount(&units.to_string(), None);
    }
    cell.parse::<NonZeroU64>().map_err(|error| match error.kind() {
        IntErrorKind::Empty => anyhow!("the address has no amount beside it"),
        IntErrorKind::Zero => anyhow!("the amount is zero; remove the row"),
        IntErrorKind::PosOverflow => anyhow!("the amount {} is over 2^64 - 1", quoted(cell)),
        _ => anyhow!(
            "the amount {} is not plain digits; write a whole number of the smallest unit, with no sign, separator, \
             decimals or exponent",
            quoted(cell)
        ),
    })
}

/// Whether `text` is the name of the chain's currency, or of a common one.
pub(super) fn is_currency(text: &str, currency: Option<Currency>) -> bool {
    // East Asian keyboards type the letters of ASCII at full width.
    let narrow =
        |it: char| if ('！'..='～').contains(&it) { (u32::from(it) - 0xfee0) as u8 as char } else { it };
    let letters = text.trim_end_matches('.').chars().map(|it| narrow(it).to_ascii_uppercase());
    let is_code = |code: &str| letters.clone().eq(code.chars().map(|it| it.to_ascii_uppercase()));
    currency.is_some_and(|it| is_code(it.code()))
        || (1..=16).contains(&text.len()) && COMMON_CURRENCIES.split(' ').any(is_code)
}

/// The first word of `text` that is a currency.
pub(super) fn currency_in(text: &str, currency: Option<Currency>) -> Option<&str> {
    let words = text.split(|it: char| it.is_whitespace() || it.is_ascii_punctuation() && it != '$');
    words.map(|it| it.trim_start_matches(char::is_numeric)).find(|it| is_currency(it, currency))
}

/// Whether two cells may be a number that was typed with commas: `1,000`, `1000,000`, `1,00,000`, `12,50` or `1200,5 EUR`.
pub(super) fn may_be_one_number(first: &str, second: &str, currency: Option<Currency>) -> bool {
    let is_digit = |letter: char| letter.is_ascii_digit();
    let second = second.split('#').next().unwrap_or_default().trim_end();
    let rest = second.trim_start_matches(is_digit);
    let is_group = match second.len() - rest.len() {
        2 => rest.is_empty(),
        // A UUID or a code goes on with letters or digits.
        3 => !rest.trim_start_matches(['-', '/', '_']).starts_with(char::is_alphanumeric),
        _ => false,
    };
    let digits = second.trim_start().bytes().take_while(u8::is_ascii_digit).count();
    let unit = second.trim_start()[digits..].trim_start_matches([' ', '(']);
    // More digits may be a year, unless the currency comes next.
    let is_short = (1..=3).contains(&digits) || second.trim_start().starts_with('-');
    let is_sum =
        currency_in(second, currency).is_some_and(|it| is_short || digits > 0 && unit.starts_with(it));
    first.trim_end().ends_with(is_digit)
        && (is_sum || is_group && (first.trim().len() <= 3 || second.starts_with('0')))
}
