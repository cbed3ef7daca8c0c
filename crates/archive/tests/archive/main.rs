//! Archivists from outside: a committee of them on disks in memory, with full control of who lies and who is gone.

mod coding;
mod keeping;
mod world;
