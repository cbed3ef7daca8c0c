//! The packed form of transfers, from honest leaders and from liars.

use proptest::prelude::*;
use proptest::sample::Index;
use tidewater_chain::testing::TestNumbering;
use tidewater_chain::{
    AccountNumber, AccountNumbers, Address, Height, Payment, Reference, Signature, Transfer,
};
use tidewater_rotor::{Packed, Packer};

const NUMBERING: TestNumbering = TestNumbering { height: 1000, accounts: AccountNumber::MAX };
const NO_NUMBERING: Option<&TestNumbering> = None;

/// Of every length, with the extremes.
fn integer() -> impl Strategy<Value = u64> {
    let sized = (any::<u64>(), 0..64u32).prop_map(|(bits, shift)| bits >> shift);
    prop_oneof![6 => sized, 1 => prop::sample::select(vec![0, 1 << 63, u64::MAX - 1, u64::MAX])]
}

fn address() -> impl Strategy<Value = Address> {
    let numbered = integer().prop_map(|number| TestNumbering::address(number as AccountNumber));
    prop_oneof![3 => numbered, 1 => any::<[u8; 32]>().prop_map(Address)]
}

fn transfers() -> impl Strategy<Value = Vec<Transfer>> {
    let fields = (address(), address(), integer(), any::<[u8; 16]>(), integer(), any::<[u8; 64]>());
    let transfer = fields.prop_map(|(sender, receiver, amount, reference, expires, signature)| Transfer {
        payment: Payment { sender, receiver, amount, reference: Reference(reference), expires },
        signature: Signature(signature),
    });
    prop::collection::vec(transfer, 0..12)
}

fn pack(height: Height, transfers: &[Transfer], numbering: Option<&TestNumbering>) -> Vec<u8> {
    let mut packer = Packer::new(height);
    for transfer in transfers {
        let before = packer.bytes();
        packer.push(transfer, numbering);
        assert!(packer.bytes() <= before + Packer::MAX_TRANSFER_BYTES);
        assert_eq!(packer.clone().finish().len(), packer.bytes());
    }
    packer.finish()
}

fn transfer(sender: Address, receiver: Address, amount: u64, expires: Height) -> Transfer {
    let payment = Payment { sender, receiver, amount, reference: Reference([0xaa; 16]), expires };
    Transfer { payment, signature: Signature([0xbb; 64]) }
}

proptest! {
    #[test]
    fn any_transfers_come_back_whatever_the_padding(transfers in transfers(), height in integer(), zeros in 0..300usize) {
        for numbering in [Some(&TestNumbering { height, ..NUMBERING }), None] {
            let packed = Packed::parse(&[pack(height, &transfers, numbering), vec![0; zeros]].concat()).unwrap();
            assert_eq!((packed.height(), packed.count()), (height, transfers.len()));
            let accounts = transfers.iter().flat_map(|it| [it.payment.sender, it.payment.receiver]);
            assert_eq!(packed.numbers(), Vec::from_iter(accounts.map(|it| numbering?.number(&it))));
            assert_eq!(packed.resolve(numbering).as_ref(), Some(&transfers));
        }
    }

    #[test]
    fn halves_come_back_as_their_leader_has_them_in_32_bytes_less_for_all_but_one(mut transfers in transfers(), cut: Index) {
        let whole = pack(NUMBERING.height, &transfers, Some(&NUMBERING)).len();
        let mut packer = Packer::halving(NUMBERING.height, Some(tidewater_chain::Hash::ZERO));
        transfers.iter().for_each(|transfer| packer.push(transfer, Some(&NUMBERING)));
        assert_eq!(packer.bytes(), whole - 32 * transfers.len().saturating_sub(1));
        packer.close(&mut transfers);
        let (expected, bytes) = (packer.bytes(), packer.finish());
        assert_eq!(bytes.len(), expected);
        assert_eq!(Packed::parse(&bytes[..cut.index(bytes.len())]), None);
        assert_eq!(Packed::parse(&bytes).unwrap().resolve(Some(&NUMBERING)), Some(transfers));
    }

    #[test]
    fn a_run_that_is_cut_short_or_trailed_by_more_is_refused(transfers in transfers(), cut: Index, more in 1..=255u8) {
        let bytes = pack(NUMBERING.height, &transfers, Some(&NUMBERING));
        assert_eq!(Packed::parse(&bytes[..cut.index(bytes.len())]), None);
        assert_eq!(Packed::parse(&[&bytes[..], &[0, more]].concat()), None);
    }
}

#[test]
fn the_bytes_are_as_documented() {
    let (numbered, stranger) = (TestNumbering::address, Address(std::array::from_fn(|index| index as u8)));
    let transfers =
        [transfer(numbered(0), numbered(999_999), 300, 1150), transfer(numbered(127), stranger, 1, 1149)];
    let tail = [&[0xaa; 16][..], &[0xbb; 64]].concat();
    let head = [0xe8, 3, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0];
    let first = [1, 0xc0, 0x84, 0x3d, 0xac, 2, 0x96, 1];
    let expected = [&head[..], &first, &tail, &[0x80, 1, 0], &stranger.0, &[1, 0x7f], &tail].concat();
    assert_eq!(pack(NUMBERING.height, &transfers, Some(&NUMBERING)), expected);
}

#[test]
fn the_stated_sizes_are_reached() {
    let largest = transfer(Address([1; 32]), Address([2; 32]), u64::MAX, 1 << 63);
    assert_eq!(pack(0, &[], NO_NUMBERING).len(), Packer::EMPTY_BYTES);
    assert_eq!(pack(0, &[largest], NO_NUMBERING).len(), Packer::EMPTY_BYTES + Packer::MAX_TRANSFER_BYTES);
    let smallest = [transfer(TestNumbering::address(0), TestNumbering::address(0), 0, NUMBERING.height); 200];
    assert!(Packed::parse(&pack(NUMBERING.height, &smallest, Some(&NUMBERING))).is_some());
}

#[test]
fn numbers_resolve_only_in_the_numbering_that_the_run_names() {
    let transfers = [transfer(TestNumbering::address(3), TestNumbering::address(7), 1, 1)];
    let packed = Packed::parse(&pack(NUMBERING.height, &transfers, Some(&NUMBERING))).unwrap();
    assert_eq!(packed.numbering(), Some(NUMBERING.height));
    assert_eq!(packed.clone().resolve(NO_NUMBERING), None);
    assert_eq!(packed.clone().resolve(Some(&TestNumbering { height: 999, ..NUMBERING })), None);
    assert_eq!(packed.resolve(Some(&TestNumbering { accounts: 7, ..NUMBERING })), None);
    let in_full = Packed::parse(&pack(NUMBERING.height, &transfers, NO_NUMBERING)).unwrap();
    assert_eq!(in_full.numbering(), None);
}

/// It would pass for an empty slice of whole signatures, also under a protocol whose first release calls it malformed.
#[test]
fn the_bit_for_halves_is_refused_with_no_transfers() {
    let parses = |count: u32| Packed::parse(&[&[0; 8][..], &count.to_le_bytes()].concat()).is_some();
    assert_eq!([0, 1 << 31].map(parses), [true, false]);
}

#[test]
fn a_count_or_an_integer_beyond_all_bounds_is_refused() {
    let parses = |count: u32, fields: &[&[u8]]| {
        Packed::parse(&[&[0; 8][..], &count.to_le_bytes(), &fields.concat(), &[0; 200]].concat()).is_some()
    };
    assert!(!parses(u32::MAX, &[]));
    assert!(parses(1, &[&[0x80, 0x80, 0x80, 0x80, 0x10], &[1]]), "the highest number");
    assert!(!parses(1, &[&[0x81, 0x80, 0x80, 0x80, 0x10], &[1]]), "one more");
    assert!(parses(1, &[&[1, 1], &[0xff; 9], &[1]]), "the highest amount");
    assert!(!parses(1, &[&[1, 1], &[0xff; 9], &[2]]), "an amount of 65 bits");
    assert!(!parses(1, &[&[1, 1, 1], &[0x80; 20]]), "an expiry without end");
}
