use std::fs;

use tidewater_chain::testing::{TestChain, entry};
use tidewater_chain::{Batch, Block, Body, Change, FinalityProof, Header, Height, Parameter};
use tidewater_client::Epochs;

use super::check::check;
use super::folder::Folder;
use super::volume::{BLOCKS, Draft};

type Proven = (Block, FinalityProof);

struct Bench {
    test: TestChain,
    folder: Folder,
    _root: tempfile::TempDir,
}

impl Bench {
    fn new(stakes: &[u64]) -> Self {
        let (test, root) = (TestChain::new(stakes), tempfile::tempdir().unwrap());
        let folder = Folder::open(root.path(), &Epochs::new(test.chain.clone())).unwrap();
        Self { test, folder, _root: root }
    }

    /// So many volumes of blocks that each pay `amount`. Only the heights that `is_certified` have certificates of their own.
    fn blocks(&self, volumes: u64, amount: u64, is_certified: fn(Height) -> bool) -> Vec<Proven> {
        let (id, mut parent) = (self.test.chain.id(), Header::GENESIS);
        let blocks = Vec::from_iter((1..=volumes * BLOCKS).map(|height| {
            let transfer = self.test.transfer(0, 1, amount, height.into(), height);
            let slot = self.test.chain.epoch_at_height(height).first_slot() + height;
            let block = Block::seal(&id, slot, &parent, 1, Body::from(&Batch::new(&id, vec![transfer])));
            parent = *block.header();
            block
        }));
        let mut proven = Vec::<Proven>::new();
        for block in blocks.into_iter().rev() {
            let header = *block.header();
            let (descendants, finality) = match proven.last().filter(|_| !is_certified(header.height)) {
                Some((_, it)) => ([&[it.header], &it.descendants[..]].concat(), it.finality.clone()),
                None => (Vec::new(), self.test.finality(block.id())),
            };
            proven.push((block, FinalityProof { header, descendants, finality }));
        }
        proven.into_iter().rev().collect()
    }

    fn file(&self, blocks: &[Proven]) -> Vec<u8> {
        let mut draft = Draft::new(&self.test.chain.id());
        blocks.iter().for_each(|it| draft.push(it.clone()));
        draft.finish()
    }

    fn write(&self, blocks: &[Proven]) {
        for (number, blocks) in (0..).zip(blocks.chunks(BLOCKS as usize)) {
            self.folder.write(number, &self.file(blocks)).unwrap();
        }
    }

    fn check(&self, heights: std::ops::RangeInclusive<Height>) -> String {
        match check(&self.folder, &self.test.chain, heights) {
            Ok(heights) => format!("sound: {heights:?}"),
            Err(error) => format!("{error:#}"),
        }
    }

    /// The check must say `words` while the second file has these `bytes`.
    #[track_caller]
    fn refuses(&self, bytes: &[u8], words: &str) {
        fs::write(self.folder.path(1), bytes).unwrap();
        let said = self.check(1..=Height::MAX);
        assert!(said.contains("000000000065.blocks") && said.contains(words), "{said}");
    }
}

fn seldom(height: Height) -> bool {
    height.is_multiple_of(50)
}

#[test]
fn every_block_comes_back_with_a_whole_proof_though_a_stretch_is_stored_once_in_a_file() {
    let bench = Bench::new(&[1]);
    let blocks = bench.blocks(3, 1, |height| height == 10 || height == 150);
    bench.write(&blocks);
    for (height, (block, proof)) in (1..).zip(&blocks) {
        let stored = bench.folder.read((height - 1) / BLOCKS).unwrap().block(height);
        assert_eq!((&stored.proof, stored.transfers.as_deref()), (proof, Some(block.body().transfers())));
    }
    assert!(fs::metadata(bench.folder.path(0)).unwrap().len() < 64 * 1024);
    assert_eq!(bench.check(1..=Height::MAX), "sound: 1..=192");
}

#[test]
fn a_damaged_cut_misplaced_or_foreign_file_is_named_with_its_cause() {
    let (bench, other) = (Bench::new(&[1]), Bench::new(&[2]));
    bench.write(&bench.blocks(2, 1, seldom));
    let sound = fs::read(bench.folder.path(1)).unwrap();
    for place in (16..sound.len()).step_by(sound.len() / 20) {
        let mut damaged = sound.clone();
        damaged[place] ^= 1;
        bench.refuses(&damaged, "damaged or cut short");
        bench.refuses(&sound[..place - 16], "damaged or cut short");
    }
    bench.refuses(&[&sound[..], b"\n"].concat(), "damaged or cut short");
    bench.refuses(b"address,amount\n", "not a file of blocks");
    bench.refuses(&fs::read(bench.folder.path(0)).unwrap(), "block 1 in the place of 65");
    bench.refuses(&other.file(&other.blocks(2, 1, seldom)[64..]), "another chain");
}

#[test]
fn a_forged_file_is_refused_though_its_checksum_is_right() {
    let bench = Bench::new(&[1]);
    let (blocks, fork) = (bench.blocks(2, 1, seldom), bench.blocks(2, 2, seldom));
    bench.write(&blocks);
    let spoilt = |spoil: &dyn Fn(&mut Proven)| {
        let mut blocks = blocks[64..].to_vec();
        spoil(&mut blocks[35]);
        bench.file(&blocks)
    };
    bench.refuses(
        &spoilt(&|it| it.0 = fork[99].0.clone()),
        "block 100 is not proven: these are not its transfers",
    );
    bench.refuses(&spoilt(&|it| it.1.finality = fork[99].1.finality.clone()), "is not proven");
    bench.refuses(&spoilt(&|it| *it = fork[99].clone()), "block 100 is not the child");
    bench.refuses(&bench.file(&fork[64..]), "does not follow the file before");
}

#[test]
fn missing_files_are_named_and_the_rest_can_be_checked_alone() {
    let bench = Bench::new(&[1]);
    assert!(bench.check(1..=Height::MAX).contains("no file"));
    bench.write(&bench.blocks(4, 1, seldom));
    fs::rename(bench.folder.path(0), bench.folder.path(0).with_added_extension("part")).unwrap();
    fs::remove_file(bench.folder.path(2)).unwrap();
    assert_eq!(
        bench.check(1..=300),
        "3 faults: blocks 1 to 64 are missing, blocks 129 to 192 are missing, blocks 257 to 300 are missing"
    );
    assert_eq!(bench.check(70..=70), "sound: 65..=128");
    assert_eq!(bench.check(193..=Height::MAX), "sound: 193..=256");
}

#[test]
fn the_blocks_of_a_retired_committee_pass_only_if_later_files_tie_them_to_the_present() {
    let bench = Bench::new(&[1]);
    let changes =
        vec![Change::Set(Parameter::Protocol(2)), Change::ReplaceKeys { member: 0, entry: entry(1) }];
    let present = bench.test.change(changes);
    bench.test.chain.on_begun(present.number);
    let volumes = present.first_height / BLOCKS + 2;
    bench.write(&bench.blocks(volumes, 1, |height| height.is_multiple_of(32)));
    assert_eq!(bench.check(1..=64), "sound: 1..=64");

    let (second, forged) = (fs::read(bench.folder.path(1)).unwrap(), bench.blocks(2, 2, seldom));
    fs::write(bench.folder.path(0), bench.file(&forged[..64])).unwrap();
    bench.refuses(&second, "does not follow the file before");
    fs::write(bench.folder.path(1), bench.file(&forged[64..])).unwrap();
    assert!(bench.check(1..=64).contains("000000000129.blocks: it does not follow"));
    fs::remove_file(bench.folder.path(2)).unwrap();
    assert!(bench.check(1..=64).contains("from height 1 on are signed by keys that have since retired"));
}
