//! A leader that signs whatever the script says, a relay that tampers, and two receivers that must agree.

use tidewater_rotor::{Assembler, CodedSlice, Contents, Piece, Redundancy, Time, Via};

use crate::live::stamps::{Checker, Stamp, TEST};
use crate::script::Script;

const SLOT: u64 = 1;

/// Plays the script.
pub fn run(bytes: &[u8]) -> bool {
    Contents::parse(bytes);
    let mut script = Script(bytes);
    let pieces = lead(&mut script);
    let [first, second] = [(); 2].map(|()| receive(&pieces, &mut script));
    let both = first.zip(second);
    both.inspect(|(first, second)| assert!(first == second, "two subsets disagree")).is_some()
}

/// A slice of any size, perhaps with a spoiled piece or a false header under the signature.
fn lead(script: &mut Script) -> Vec<Piece> {
    let leader = Stamp(TEST.chain.leader(SLOT));
    let mut payload = script.bytes(64).to_vec();
    payload.resize(script.below(1 << 16) >> script.below(8) << 1, script.byte());
    let redundancy = Redundancy::from_percent(150 + script.below(51));
    let coded = CodedSlice::encode(SLOT, 0, script.flag(), payload, redundancy, &leader);
    let mut data: Vec<_> = (0..coded.total()).map(|index| coded.piece(index).data.to_vec()).collect();
    let spoiled = script.below(data.len());
    script.tamper(&mut data[spoiled]);
    let mut header = coded.slice().header;
    match script.below(16) {
        0 => header.needed = script.byte(),
        1 => header.piece_bytes = script.near(header.piece_bytes.into()) as u16,
        2 => header.index = script.byte(),
        3 => header.spare = script.near(header.spare.into()) as u8,
        _ => {}
    }
    Piece::sign_all(header, &data.into_iter().map(Into::into).collect::<Vec<_>>(), &leader)
}

/// If enough pieces were taken, the payload that they gave, if they gave one.
fn receive(pieces: &[Piece], script: &mut Script) -> Option<Option<Vec<u8>>> {
    let mut assembler = Assembler::new(pieces.len(), tidewater_chain::DEFAULT_BLOCK_LIMIT);
    assembler.set_live(SLOT..=SLOT);
    let (start, stride) = (script.below(pieces.len()), script.below(8) + 1);
    for step in 0..pieces.len() {
        let mut bytes = borsh::to_vec(&pieces[(start + step * stride) % pieces.len()]).ok()?;
        if script.below(4) == 3 {
            script.tamper(&mut bytes);
        }
        let Ok(piece) = borsh::from_slice::<Piece>(&bytes) else { continue };
        let Ok(accepted) = assembler.insert(Time::ZERO, &piece, Via::Leader, &Checker) else { continue };
        assert!(!accepted.forward || pieces.contains(&piece), "a changed piece was forwarded");
        if let Some(rebuild) = accepted.rebuild {
            let payload = rebuild.run().map(|coded| coded.payload().to_vec());
            return Some(payload.inspect(|payload| drop(Contents::parse(payload))));
        }
    }
    None
}
