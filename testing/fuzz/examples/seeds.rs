//! Writes each target's seeds into its own folder under the one given.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let corpus =
        PathBuf::from(env::args_os().nth(1).ok_or_else(|| io::Error::other("name the corpus folder"))?);
    for target in tidewater_fuzz::TARGETS {
        let folder = corpus.join(target.name);
        fs::create_dir_all(&folder)?;
        for (number, seed) in (target.seeds)().iter().enumerate() {
            fs::write(folder.join(format!("seed-{number}")), seed)?;
        }
    }
    Ok(())
}
