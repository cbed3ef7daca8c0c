//! Which cells of a row are its address, its amount and its reference.

use std::num::NonZeroU64;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use tidewater_chain::{Address, BadAddress, Currency, Payee, Reference, Tag};

use super::amount::{currency_in, is_currency, may_be_one_number, parse_amount};
use super::header::Header;
use super::records::{
    Record, check_comment, check_quotes, filled, has_cells_in_comment, is_comment, mentions_address, quoted,
    unwrapped,
};
use super::reference::read_reference;
use super::tag::TagColumns;

/// A first name and a country, which differ from currencies only in their capitals.
const NAMES: [&str; 2] = ["Aud", "KR"];
const REFERENCE: [&str; 3] = ["reference", "references", "ref"];

/// One address and its amount.
#[derive(Debug, PartialEq)]
pub(crate) struct Row {
    /// The line of the file on which it begins, from 1.
    pub(crate) line: usize,
    pub(crate) address: Address,
    pub(crate) tag: Option<Tag>,
    pub(crate) amount: NonZeroU64,
    pub(crate) reference: Option<Reference>,
}

impl Row {
    pub(crate) fn payee(&self) -> Payee {
        Payee { address: self.address, tag: self.tag }
    }
}

/// What a table lists.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    Balances,
    /// These may have references: in a third column, or in one that the header calls `reference`.
    Payments,
}

impl Kind {
    fn amount_names(self) -> &'static [&'static str] {
        match self {
            Self::Balances => &["amount", "balance"],
            Self::Payments => &["amount"],
        }
    }
}

#[derive(Default)]
pub(super) struct Columns {
    address: usize,
    amount: usize,
    reference: Option<usize>,
    /// A payout's results have this, and their unpaid rows may be paid anew.
    outcomes: Vec<usize>,
    currencies: Vec<usize>,
    tags: TagColumns,
    /// What is written above the rows, and may name a currency.
    titles: String,
    /// No column from here on has a name.
    named: usize,
    takes_tags: bool,
    pub(super) header: Option<Header>,
}

impl Columns {
    /// Goes by a header that comes before the first address. Without one, a row is an address and an amount.
    pub(super) fn find<'a>(records: impl Iterator<Item = Record<'a>>, kind: Kind) -> Result<Self> {
        let (names, mut doubtful, mut titles) = (kind.amount_names(), None, String::new());
        for Record { line, cells, text } in
            records.take_while(|it| is_comment(&it.cells) || !mentions_address(it.text))
        {
            let (header, width) = (Header { line, cells: cells.clone() }, filled(&cells));
            let places = [&["address"], names, &REFERENCE].map(|it| header.named(it));
            if is_comment(&cells) {
                let is_header = width > 1 && places[..2].iter().any(|it| !it.is_empty());
                let is_as_usual = width <= 3 && (0..width).all(|at| places[at] == [at]);
                doubtful = doubtful.or((is_header && !is_as_usual).then_some(line));
                titles += if mentions_address(text) { "" } else { text };
            } else if let (Some(address), Some(amount)) = (header.only(&["address"])?, header.only(names)?) {
                titles.extend(cells.iter().filter(|it| is_currency(it.trim(), None)));
                return Ok(Self { titles, ..Self::under(header, address, amount, kind)? });
            } else {
                titles += text;
            }
        }
        if let Some(line) = doubtful {
            bail!("line {line}: this may be a header or a comment; remove the `#`, or the whole line");
        }
        let reference = (kind == Kind::Payments).then_some(2);
        let named = 2 + usize::from(reference.is_some());
        Ok(Self {
            amount: 1,
            reference,
            named,
            titles,
            takes_tags: kind == Kind::Payments,
            ..Self::default()
        })
    }

    fn under(header: Header, address: usize, amount: usize, kind: Kind) -> Result<Self> {
        let (mut reference, mut outcomes, mut tags) = (None, Vec::new(), TagColumns::default());
        if kind == Kind::Payments {
            (reference, outcomes) = (header.only(&REFERENCE)?, header.similar(&["outcome"]));
            tags = TagColumns::under(&header);
            if let (None, Some(&at)) = (reference, header.similar(&REFERENCE).first()) {
                bail!(
                    "line {}: the column {} may hold the payments' references; name it `reference` to send them, or else \
                     something without that word",
                    header.line,
                    quoted(&header.cells[at])
                );
            }
        }
        let (currencies, named) = (header.similar(&["currency", "currencies", "ccy"]), filled(&header.cells));
        Ok(Self {
            address,
            amount,
            reference,
            outcomes,
            currencies,
            tags,
            named,
            takes_tags: kind == Kind::Payments,
            header: Some(header),
            ..Self::default()
        })
    }

    /// Tells which columns count, unless all do.
    pub(super) fn remark(&self, kind: Kind) -> Option<String> {
        let read = Vec::from_iter([self.address, self.amount].into_iter().chain(self.reference));
        let remark = self.header.as_ref()?.remark(&read)?;
        let lacks_references = kind == Kind::Payments && self.reference.is_none();
        Some(
            remark
                + if lacks_references {
                    " None is named `reference`, so each payment gets a random one."
                } else {
                    ""
                },
        )
    }

    pub(super) fn read(
        &self,
        record: &Record,
        delimiter: u8,
        currency: Option<Currency>,
    ) -> Result<Option<Row>> {
        let &Record { line, ref cells, text } = record;
        check_quotes(cells)?;
        let whole = |at| cells.get(at).unwrap_or_default();
        let (address, mut amount) = (whole(self.address).trim(), whole(self.amount).trim());
        let (header_line, width) =
            self.header.as_ref().map_or((0, usize::MAX), |it| (it.line, it.cells.len()));
        // A name in the first column may begin with `#` too.
        let may_be_comment = self.address == 0 || address.is_empty();
        if (amount.contains('#') || (may_be_comment && is_comment(cells))) && has_cells_in_comment(text) {
            check_comment(if is_comment(cells) { text } else { &text[text.find(address).unwrap_or(0)..] })?;
        }
        if line <= header_line || filled(cells) == 0 || (may_be_comment && is_comment(cells)) {
            return Ok(None);
        }
        ensure!(!is_comment(cells), "this may be a row or a comment; remove the `#`, or the whole line");
        ensure!(
            !address.is_empty(),
            "the row has no address; fill that in, or remove the row if it is a total or a note"
        );
        let is_allowed =
            |it: Payee| (it.tag.is_none() || self.takes_tags).then_some(it).ok_or(BadAddress::Tagged);
        let payee = address.parse().and_then(is_allowed).with_context(|| quoted(address))?;
        // A spreadsheet also saves the rows that a filter hides.
        for outcome in self.outcomes.iter().map(|&at| unwrapped(whole(at))) {
            ensure!(
                !["paid", "undecided"].contains(&outcome.to_lowercase().as_str()),
                "its outcome is `{outcome}`, so it could be paid twice; delete every row that is not `unpaid`"
            );
        }
        let mut reference = self.reference.map(whole).filter(|it| !it.trim().is_empty());
        // Only the address shows that a cell is in its place.
        let is_beside_address = self.amount.abs_diff(self.address) == 1;
        match amount.split_once('#') {
            Some((number, _comment)) if !number.is_empty() && (is_beside_address || cells.len() <= width) => {
                // Without a header, the comment runs to the end of the line.
                (amount, reference) = (number.trim_end(), reference.filter(|_| self.header.is_some()));
            }
            _ => ensure!(
                filled(cells) <= self.named && cells.len() <= width,
                "there are more than {} cells; write amounts with no separators, and name any other column in a header",
                self.named
            ),
        }
        ensure!(
            cells.len() >= self.named || is_beside_address,
            "there are fewer than the header's {} cells, so the amount may be in another column; fill in the rest",
            self.named
        );
        let next = whole(self.amount + 1);
        let joined = || format!("{},{next}", whole(self.amount));
        ensure!(
            delimiter != b','
                || !may_be_one_number(whole(self.amount), next, currency)
                || !text.contains(&joined()),
            "{} may be one amount or two cells; write amounts with no separators, and put quotation marks around them, or make \
             the amount the last column",
            quoted(joined().trim())
        );
        let (units, reference) =
            (parse_amount(amount, currency)?, reference.map(read_reference).transpose()?);
        self.check_currency(cells, amount.parse::<u64>().is_ok(), currency)?;
        reference.map(|it| payee.check_reference(it)).transpose()?;
        let carried = reference.map_or(payee.tag, |it| it.tag());
        self.tags.check(cells, carried)?;
        Ok(Some(Row { line, address: payee.address, tag: payee.tag, amount: units, reference }))
    }

    /// A bare `1200` beside `USD` may be dollars or cents.
    fn check_currency(&self, cells: &StringRecord, is_bare: bool, currency: Option<Currency>) -> Result<()> {
        let named_reference = self.reference.filter(|_| self.header.is_some());
        let is_doubtful = is_bare && currency.is_some();
        let cells = cells.iter().map(unwrapped).enumerate().filter(|&(at, cell)| {
            match self.currencies.contains(&at) {
                true => !cell.is_empty(),
                false => {
                    is_doubtful
                        && Some(at) != named_reference
                        && is_currency(cell, currency)
                        && !NAMES.contains(&cell)
                }
            }
        });
        let titles = currency.filter(|_| is_bare && !self.titles.is_empty()).map(|ours| {
            let in_cents = [format!("{} CENTS", ours.code()), format!("CENTS OF {}", ours.code())];
            in_cents.iter().fold(self.titles.to_uppercase(), |titles, it| titles.replace(it, ""))
        });
        let above = titles.as_deref().and_then(|it| currency_in(it, currency));
        for cell in cells.map(|(_, cell)| cell).chain(above) {
            match currency {
                Some(ours) if cell.eq_ignore_ascii_case(ours.code()) => ensure!(
                    !is_bare || ours.decimals() == 0,
                    "beside {}, the amount may be whole {} or the smallest unit; write a sum such as \"{}\" in its cell, or remove \
                     that word if it is the smallest unit",
                    quoted(cell),
                    ours.code(),
                    ours.format(1250)
                ),
                Some(ours) => {
                    bail!(
                        "the row or a title names the currency {}, and this chain's is {}; remove a row of other money. If \
                         that is only a name, write the amount as a sum such as \"{}\"",
                        quoted(cell),
                        ours.code(),
                        ours.format(1250)
                    )
                }
                None => bail!(
                    "the row names the currency {}, and this chain has none; remove that column if amounts are in its smallest unit",
                    quoted(cell)
                ),
            }
        }
        Ok(())
    }
}
