//! A certified snapshot as a file for an auditor: a head, and then every bundle once, in the order in which they came.

use std::io::{self, ErrorKind, Read};

use borsh::BorshDeserialize;

use crate::{AccountPage, Address, Bundle, Hash, Manifest, ProofError, SnapshotCertificate, Verifier};

/// No certificate is longer.
const MAX_CERTIFICATE_BYTES: usize = 1 << 12;

/// What a whole snapshot proves. All of it is as of the block `manifest.header`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Books {
    /// The snapshot.
    pub manifest: Manifest,
    /// How many accounts hold money.
    pub accounts: u64,
    /// The sum of all balances.
    pub supply: u64,
    /// Those of the addresses that were asked for, in their order.
    pub balances: Vec<u64>,
}

/// Why a file proves nothing.
#[derive(Debug, thiserror::Error)]
pub enum BooksError {
    /// It does not begin as such a file does.
    #[error("this is not a snapshot's file; save one with `tidewater snapshot`")]
    NotOne,
    /// It names this chain.
    #[error("this is a snapshot of another chain ({0}); use that chain's genesis")]
    OtherChain(Hash),
    /// It ends too soon.
    #[error("the file is cut short after {0} bytes; copy it again")]
    Cut(u64),
    /// What begins at this byte is not what the certificate vouches for.
    #[error("the file is damaged or forged in the part that begins at byte {0}; copy it again")]
    Damaged(u64),
    /// Its certificate fails.
    #[error(transparent)]
    Proof(#[from] ProofError),
    /// It cannot be read.
    #[error("the file cannot be read: {0}")]
    Io(#[source] io::Error),
}

impl Books {
    /// What such a file begins with.
    pub const MARK: [u8; 16] = *b"tidewater books\x01";

    /// The bytes before the first bundle.
    pub fn head(chain_id: &Hash, certificate: &SnapshotCertificate) -> Vec<u8> {
        let certificate = borsh::to_vec(certificate).expect("writing to memory cannot fail");
        borsh::to_vec(&(Self::MARK, chain_id, certificate)).expect("writing to memory cannot fail")
    }

    /// The bytes of the bundle at `index`.
    pub fn part(index: u32, bundle: &Bundle) -> Vec<u8> {
        borsh::to_vec(&(index, bundle.encode())).expect("writing to memory cannot fail")
    }

    /// Checks every byte of `file`, and holds only one bundle at a time. It is for the caller to see that the date is the right one.
    pub fn read(file: impl Read, addresses: &[Address], verifier: &dyn Verifier) -> Result<Self, BooksError> {
        let mut input = Input { file, at: 0 };
        let certificate = input.head(verifier.chain().id())?;
        certificate.verify_signed(verifier)?;
        let (manifest, mut wanted) =
            (certificate.manifest, Vec::from_iter(addresses.iter().copied().zip(0..)));
        wanted.sort_unstable();
        let mut books = Self { manifest, accounts: 0, supply: 0, balances: vec![0; addresses.len()] };
        let mut is_here = vec![false; Bundle::count(&manifest) as usize];
        for _ in 0..is_here.len() {
            let damaged = BooksError::Damaged(input.at);
            let index = u32::from_le_bytes(input.array()?);
            if is_here.get_mut(index as usize).is_none_or(|it| std::mem::replace(it, true)) {
                return Err(damaged);
            }
            let bundle = input.counted(Bundle::MAX_BYTES)?.and_then(|it| Bundle::open(&it, &manifest, index));
            bundle.and_then(|it| books.add(&it, &wanted)).ok_or(damaged)?;
        }
        let end = input.at;
        if !input.up_to(1)?.is_empty() {
            return Err(BooksError::Damaged(end));
        }
        // This is said only of a file with nothing else wrong.
        verifier.check_not_overturned(manifest.header.slot)?;
        Ok(books)
    }

    /// `wanted` is by address, each with its place among the balances.
    fn add(&mut self, bundle: &Bundle, mut wanted: &[(Address, usize)]) -> Option<()> {
        // Other kinds of page hold no money, and a later protocol may have more of them.
        for bytes in bundle.pages.iter().filter_map(|page| page.strip_prefix(&[0])) {
            for account in AccountPage::try_from_slice(bytes).ok()?.accounts {
                self.supply = self.supply.checked_add(account.balance)?;
                self.accounts += u64::from(account.balance > 0);
                if wanted.first().is_some_and(|it| it.0 <= account.address) {
                    wanted = &wanted[wanted.partition_point(|it| it.0 < account.address)..];
                    let places = wanted.iter().take_while(|it| it.0 == account.address);
                    places.for_each(|&(_, place)| self.balances[place] = account.balance);
                }
            }
        }
        Some(())
    }
}

struct Input<R> {
    file: R,
    at: u64,
}

impl<R: Read> Input<R> {
    fn head(&mut self, chain_id: Hash) -> Result<SnapshotCertificate, BooksError> {
        // A file that ends within the mark is found to be cut at the next step.
        if !Books::MARK.starts_with(&self.up_to(Books::MARK.len())?) {
            return Err(BooksError::NotOne);
        }
        let named = Hash(self.array()?);
        if named != chain_id {
            return Err(BooksError::OtherChain(named));
        }
        let damaged = BooksError::Damaged(self.at);
        self.counted(MAX_CERTIFICATE_BYTES)?.and_then(|it| borsh::from_slice(&it).ok()).ok_or(damaged)
    }

    fn up_to(&mut self, length: usize) -> Result<Vec<u8>, BooksError> {
        let mut bytes = Vec::with_capacity(length);
        match self.file.by_ref().take(length as u64).read_to_end(&mut bytes) {
            // That is how a reader of a compressed file says that it is cut.
            Err(error) if error.kind() != ErrorKind::UnexpectedEof => return Err(BooksError::Io(error)),
            _ => self.at += bytes.len() as u64,
        }
        Ok(bytes)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N], BooksError> {
        self.up_to(N)?.try_into().map_err(|_| BooksError::Cut(self.at))
    }

    /// The bytes after a length, unless that is above `most`.
    fn counted(&mut self, most: usize) -> Result<Option<Vec<u8>>, BooksError> {
        let length = u32::from_le_bytes(self.array()?) as usize;
        match (length <= most).then(|| self.up_to(length)).transpose()? {
            Some(bytes) if bytes.len() < length => Err(BooksError::Cut(self.at)),
            bytes => Ok(bytes),
        }
    }
}
