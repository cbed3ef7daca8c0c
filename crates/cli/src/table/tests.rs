use tidewater_chain::testing::account_key;
use tidewater_chain::{Address, Tag};
use tidewater_client::parse_reference;

use super::*;

/// `@1` and `@2` stand for addresses.
fn read(text: &str) -> Result<Vec<(Address, u64)>> {
    let [one, two] = [1, 2].map(|key| account_key(key).address().to_string());
    let (rows, _) = parse(&text.replace("@1", &one).replace("@2", &two), Kind::Balances, None)?;
    Ok(rows.iter().map(|row| (row.address, row.amount.get())).collect())
}

#[test]
fn a_table_reads_the_same_however_it_was_saved() {
    for text in [
        "@1,500\n@2,7",
        "@1,500 # one\r@2,7#two, too\r",
        "# opening, 2027\n#\n#note\n#@2,9\n## a, \"b\n @1 , 500\n\n@2,+7\n",
        "\"# a, b\",\r\n\"@1\",\"500\",,\r\n,,\r\n@2,7,\r\n",
        "Address;Amount\n@1;500\n@2;7\n",
        "Balance by address\t\t\n\nName\tBalance\tADDRESS\n#1\t500\t@1\n\"Bo,\nInc\"\t7\t@2\n",
        "address,amount,note\n@1,500,2027-01-08\n@2,7,12 March\n",
        "address;amount;invoice\n@1;500;100\n@2;7;101\n",
        "#,address,amount\n1,@1,500\n2,@2,7\n",
    ] {
        let clean = [(account_key(1).address(), 500), (account_key(2).address(), 7)];
        assert_eq!(read(text).unwrap(), clean, "{text:?}");
    }
}

#[test]
fn references_are_read_by_place_or_by_name() {
    let address = account_key(1).address().to_string();
    for text in [
        "@,5,INV 7\n@,5\n",
        "@;5;\" INV 7\"\r\n@;5;\r\n",
        "@,5,INV 7\n@,5 # a bonus, at last\n",
        "Ref.,Name,Amount,Address\nINV 7,Bo,5,@\n,Cy,5,@\n",
    ] {
        let (rows, _) = parse(&text.replace('@', &address), Kind::Payments, None).unwrap();
        let references = Vec::from_iter(rows.iter().map(|row| row.reference));
        assert_eq!(references, [parse_reference("INV 7").ok(), None], "{text:?}");
    }
    let error = parse(&format!("{address},1,000"), Kind::Payments, None).unwrap_err();
    assert!(format!("{error:#}").contains("may be one amount"));
}

#[test]
fn a_reference_stays_text_in_a_spreadsheet() {
    let cell = |text| reference_cell(&parse_reference(text).unwrap());
    assert_eq!(cell("INV-2027-0001"), "INV-2027-0001");
    for text in ["=1+1", "+1", "-1", "@A1", "007", "1E5", "2027-01-08", "March 1", "TRUE", "'a"] {
        assert_eq!(cell(text), format!("'{text}"));
    }
    assert_eq!(cell("a;=1"), format!("'613b3d31{}", "0".repeat(24)));
}

#[test]
fn only_the_unpaid_rows_of_results_are_read_and_their_references_are_unchanged() {
    let address = account_key(1).address();
    let read = |cell: &str, outcome| {
        parse(
            &format!("line,address,amount,reference,outcome\n7,{address},5,{cell},{outcome}"),
            Kind::Payments,
            None,
        )
    };
    for text in ["INV-1", "007", "January wages", "=1+1", "'a", "a;=1", &"1b".repeat(16)] {
        let reference = parse_reference(text).unwrap();
        assert_eq!(read(&reference_cell(&reference), "unpaid").unwrap().0[0].reference, Some(reference));
    }
    for outcome in ["paid", "undecided"] {
        assert!(format!("{:#}", read("INV-1", outcome).unwrap_err()).contains("line 2: its outcome"));
    }
}

#[test]
fn no_jumble_of_cells_loses_a_row_in_silence() {
    let pieces = ["@1,5", "@1;5", "#N/A,5", "\n", "\r", ",", "\"", " ", "é", "\u{feff}"];
    for number in 0..10_000 {
        let text = String::from_iter([1, 10, 100, 1000].map(|place| pieces[number / place % 10]));
        let text = format!("{}\n@2,5", text.replace("#N", "\n#N"));
        assert!(read(&text).ok().is_none_or(|rows| rows.len() == text.matches('5').count()), "{text:?}");
    }
}

#[test]
fn a_row_that_cannot_be_read_is_refused_with_its_line_and_cause() {
    for (text, words) in [
        ("@1,5\r\n\r\n#N/A,2000\r\n", "line 3: \"#N/A\": this is not an address"),
        ("@1;5\r#BEZUG!;#BEZUG!\r", "line 2: \"#BEZUG!\""),
        ("#REF!,2000\n@1,5", "line 1: \"#REF!\""),
        ("Konto,Betrag\n@1,5", "must name the columns"),
        ("@1,5\n,7", "line 2: the row has no address"),
        ("@1,5\n#N/A;7", "line 2: \"#N/A;7\""),
        ("@1,#N/A", "the amount \"#N/A\""),
        ("@1,1,000", "more than 2 cells"),
        ("address,amount,note\n@1,1,000,", "line 2: there are more than 3 cells"),
        ("address,amount,note\n@1,1,000", "line 2: \"1,000\" may be one amount"),
        ("address,amount,note\n@1,12,500.00 # bonus", "may be one amount"),
        ("address,amount,note\n@1,1000,000", "may be one amount"),
        ("address,amount,note,by\n@1,1,00,000", "may be one amount"),
        ("address,amount,note\n@1,12,50", "may be one amount"),
        ("@1;1.000", "the amount \"1.000\""),
        ("@1,1.23E+11", "exponent"),
        ("@1", "no amount"),
        ("@1,0", "zero"),
        ("@1,18446744073709551616", "over 2^64"),
        ("@1,5 # so,\"they say\n@2,7\n", "line 1: a quotation mark is not closed"),
        ("address,amount,balance\n@1,5,7", "only one column"),
        ("name,address,amount\n# 1,@1,5", "line 2: this may be a row or a comment"),
        ("@1,5\naddress,amount\n@2,7", "line 2: \"address\""),
    ] {
        let error = format!("{:#}", read(text).unwrap_err());
        assert!(error.contains(words), "{text:?}: {error}");
    }
}

/// A payout on a chain of euros, in which `@` stands for an address.
fn payout(text: &str) -> Result<(Vec<Row>, Option<String>)> {
    parse(&text.replace('@', &account_key(1).address().to_string()), Kind::Payments, Currency::new("EUR", 2))
}

#[track_caller]
fn assert_pays(text: &str, amount: u64, reference: &str) {
    let rows = Vec::from_iter(payout(text).unwrap().0.iter().map(|row| (row.amount.get(), row.reference)));
    assert_eq!(rows, [(amount, parse_reference(reference).ok())], "{text:?}");
}

#[track_caller]
fn assert_refused(text: &str, words: &str) {
    let error = format!("{:#}", payout(text).expect_err(text));
    assert!(error.starts_with("line ") && error.contains(words), "{text:?}: {error}");
}

#[test]
fn a_stray_quotation_mark_is_refused_and_takes_no_row_or_cell() {
    for rows in ["\"TV 27\"\",@,5\n\"Bo\",@,7", "\"Al,@,5\r\n\"Bo\",@,7", "\",@,5\n\",@,7"] {
        assert_refused(&format!("name,address,amount\n{rows}"), "line 2: a quotation mark");
    }
    assert_refused("address,item,size,amount,tax\n@,\"TV,27\",5000,9", "line 2: there are fewer");
}

#[test]
fn a_sum_with_a_comma_is_not_read_as_two_cells() {
    for sum in
        ["250,50 EUR", "2500,50 eur", "2500,5€", "250, 50 EUR", "1,250.50 EUR", "1,000EUR", "25,50 USD # a"]
    {
        assert_refused(&format!("@,{sum}"), "may be one amount");
        assert_refused(&format!("address,amount,note\n@,{sum}"), "may be one amount");
    }
}

#[test]
fn only_an_exact_heading_chooses_a_column() {
    for heading in
        ["remaining balance", "balance", "Tax amount", "Amount (EUR)", "amount in thousands", "amount €"]
    {
        assert_refused(&format!("address,withdrawal,{heading}\n@,1500,9876"), "must name the columns");
    }
    assert_refused("wallet,refund address,amount\n@,@,5", "must name the columns");
    assert_refused("# address,reference,amount\n@,20270108,5", "line 1: this may be a header");
    assert!(read("Address,Opening balance\n@1,5").is_err());
    assert_pays("# address, amount\n@,5,a", 5, "a");
    assert_pays("Email address,Address,Tax amount,Amount,balance\nb,@,900,4500,7", 4500, "");
    assert_pays("address,amount,our ref,reference\n@,5,a,b", 5, "b");
}

#[test]
fn a_currency_outside_the_amounts_cell_is_not_passed_over() {
    for text in ["address,amount,currency\n@,1200,EUR", "Währung;address;amount\neur;@;1200", "@,1200,EUR"] {
        assert_refused(text, "may be whole EUR or the smallest unit");
    }
    for rest in ["currency\n@,12.00 EUR,USD", "currency\n@,1200,BOB", "asset\n@,1200,USD"] {
        assert_refused(&format!("address,amount,{rest}"), "this chain's is EUR");
    }
    assert!(read("address,amount,currency\n@1,5,EUR").is_err());
    assert_pays("address,amount,currency,billed in\n@,12.00 EUR,EUR,USD", 1200, "");
    assert_pays("name,address,amount,reference\nBOB,@,1200,EUR", 1200, "EUR");
}

#[test]
fn no_column_of_references_is_dropped_in_silence() {
    assert_pays("address,amount,References\n@,5,a", 5, "a");
    for heading in ["paymentReference", "Référence", "Payment ref."] {
        assert_refused(&format!("address,amount,{heading}\n@,5,a"), "name it `reference`");
    }
    let remark = payout("address,amount,memo\n@,5,a").unwrap().1.unwrap();
    assert!(remark.contains("Not read: \"memo\"") && remark.contains("random"), "{remark}");
    assert_eq!(payout("address,amount\n@,5").unwrap().1, None);
}

#[test]
fn no_column_of_tags_is_dropped_in_silence() {
    let tagged = |tag| tidewater_chain::Payee { address: account_key(1).address(), tag: Tag::new(tag) };
    for heading in ["tag", "Destination Tag", "destinationTag"] {
        for row in ["@,42", "@, '42", &format!("{},42", tagged(7))] {
            assert_refused(&format!("address,{heading},amount\n{row},5"), "may be a tag");
        }
    }
    for row in ["@,", "@,0", "@,wages", &format!("{},42", tagged(42))] {
        assert_pays(&format!("address,tag,amount\n{row},5"), 5, "");
    }
    let reference = format!("{:016x}{:016x}", 42, 1);
    assert_pays(&format!("address,tag,reference,amount\n@,42,{reference},5"), 5, &reference);
}

#[test]
fn a_tag_is_honoured_or_refused_however_a_spreadsheet_has_spelled_it() {
    let tagged = |tag| tidewater_chain::Payee { address: account_key(1).address(), tag: Tag::new(tag) };
    for heading in
        ["tag", "destinationtag", "DESTINATIONTAG", "Tags", "TAGID", "dest_tag2", "memo", "Memo ID", "dt"]
    {
        for cell in ["4200", "4200.0", "4200,00", "4,200", "4.200", "4\u{a0}200", "'04200", "=\"4200\""] {
            let table = |payee: &str| format!("address;{heading};amount\n{payee};{cell};5");
            assert_refused(&table("@"), "may be a tag");
            assert_refused(&table(&tagged(42).to_string()), "may be a tag");
            assert_pays(&table(&tagged(4200).to_string()), 5, "");
        }
        for cell in ["1.23457E+11", "18446744073709551616", "#42", "４２"] {
            assert_refused(&format!("address;{heading};amount\n@;{cell};5"), "may be a tag");
        }
    }
    for cell in ["#N/A", "####", "DT 42", "tag:42", "2023-03-15"] {
        assert_refused(&format!("address,tag,amount\n@,{cell},5"), "may be a tag");
    }
    assert_pays("address,tags,memo,dt,percentage,stage,amount\n@,Q1,rent 2027,2027-01-08,7,2,5", 5, "");
}

#[test]
fn a_currency_is_seen_however_a_spreadsheet_has_spelled_it_or_its_heading() {
    for heading in ["CURRENCYCODE", "payoutcurrency", "Currencies"] {
        assert_refused(&format!("address,amount,{heading}\n@,12.00 EUR,TRY"), "this chain's is EUR");
    }
    for cell in ["USD.", "ＵＳＤ", "'USD", "=\"USD\""] {
        assert_refused(&format!("address,amount,asset\n@,1200,{cell}"), "this chain's is EUR");
    }
    assert_pays("address,amount,currency,preference\n@,12.00 EUR,'EUR,a", 1200, "");
    assert_refused("address,amount,PAYMENTREFERENCE\n@,5,a", "name it `reference`");
    assert_refused("address,amount,OUTCOMES\n@,5,'paid", "its outcome");
}

#[test]
fn a_reference_that_a_spreadsheet_has_ruined_is_refused() {
    for cell in
        ["#N/A", "#DIV/0!", "#NV", "####", "2.02701E+11", "2,02701E+11", "1e+15", "=\"00123\"", " \"INV 1\""]
    {
        assert_refused(&format!("@;4500;{cell}"), "put an apostrophe");
        assert_pays(&format!("@;4500;'{}", cell.trim()), 4500, cell.trim());
    }
    for cell in ["#1042", "#INV-7", "202701000123", "1E5"] {
        assert_pays(&format!("@,4500,{cell}"), 4500, cell);
    }
}

#[test]
fn a_reference_that_only_begins_like_a_number_is_paid() {
    for cell in ["012e4567-e89b-42d3-a456-426614174000", "101-7", "101/2027", "101A"] {
        assert_pays(&format!("@,250,{cell}"), 250, cell);
    }
    for row in ["@,\"250\",\"101\"", "@,\"250\",101", "@,250,\"101\"", "@,2.50 EUR,101"] {
        assert_pays(row, 250, "101");
    }
}

#[test]
fn a_row_that_is_appended_to_a_comment_is_refused() {
    for text in [
        "@1,5 # Ann@2,7",
        "@1,5 # Ann @2,7",
        "# so far (2027)@2,7\n@1,5",
        "#@1,5@2,7",
        "@1,5 # A \"@2\",\"7\"",
        "# bonus:@2, 7",
    ] {
        let error = format!("{:#}", read(text).expect_err(text));
        assert!(error.contains("line 1: a row may have run into a comment"), "{text:?}: {error}");
    }
    assert_eq!(read("@1,5 # was @2\n# @2,7").unwrap().len(), 1);
}

#[test]
fn a_header_that_is_written_as_a_comment_is_refused_unless_it_changes_nothing() {
    for header in
        ["address,amount (EUR)", "address,tax amount,net", "address,amount,outcome", "wallet,staff,amount"]
    {
        assert_refused(&format!("# {header}\n@,3000,1200"), "line 1: this may be a header");
    }
}

#[test]
fn other_doubts_of_an_amount_are_refused() {
    for sum in ["250,- EUR", "250,50 EUR net", "250,50 EUR."] {
        assert_refused(&format!("@,{sum}"), "may be one amount");
    }
    assert_refused("address,amount,Payout currency\n@,1200,PHP", "this chain's is EUR");
    assert_refused("address,amount,currencyCode\n@,12.00 EUR,TRY", "this chain's is EUR");
    assert_refused("All amounts in EUR\naddress,amount\n@,1200", "may be whole EUR");
    assert_refused("address,name,unit,amount\n@,Smith, J,12 #4,2500", "more than 4 cells");
}

#[test]
fn a_name_or_a_country_is_no_currency() {
    assert_pays("name,address,amount,country\nAud,@,1200,KR", 1200, "");
    assert_eq!(read("address,amount,team\n@1,5,CAD").unwrap().len(), 1);
}

#[test]
fn a_currency_is_seen_in_any_case_and_in_a_comment_or_heading() {
    for sum in
        ["250,50 Euros", "250,50 usd", "250,-- EUR", "250,50 (EUR)", "250,50 US dollars", "250,500000 EUR"]
    {
        assert_refused(&format!("@,{sum}"), "may be one amount");
    }
    for text in ["@,1200,usd", "# amounts in USD\n@,1200", "In US Dollars\naddress,amount\n@,1200"] {
        assert_refused(text, "this chain's is EUR");
    }
    assert_refused("address,amount, EUR\n@,1200", "may be whole EUR");
    assert_refused("# in whole EUR (no cents)\n@,1200", "may be whole EUR");
    assert_refused("# in USD cents\n@,1200", "this chain's is EUR");
    assert_pays("# in cents of EUR\n@,1200,2027-01 EUR pay", 1200, "2027-01 EUR pay");
}

#[test]
fn an_address_in_a_comment_of_one_cell_is_no_row() {
    for text in ["@,5 # see https://books.example/@", "# was:@,\r\n@,5", "@,5 # formerly=@\n"] {
        assert_pays(text, 5, "");
    }
    assert_refused("amount,address\n5,@\n# see https://books.example/7,@", "may have run into a comment");
}
