//! Cold storage: the chain's blocks as plain files, from which `restore` can bring back what every node has lost.

mod check;
mod export;
mod folder;
mod reader;
#[cfg(test)]
mod tests;
mod volume;

pub(crate) use check::CheckBlocks;
pub(crate) use export::ExportBlocks;
pub(crate) use reader::Reader;
