//! Files that people handle: the one reader of their text, and the one writer of new ones.

use std::borrow::Cow;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, RenameFlags, linkat, renameat_with};
use rustix::io::Errno;
use tidewater_lock::Locked;

use crate::ValidatorKey;

/// The text of a file that a person may have saved: UTF-8, or what its byte-order mark says.
///
/// It refuses a key file, because a parser's error would quote the key.
pub fn read_text(path: &Path) -> io::Result<String> {
    let text = decode(File::open(path)?)?;
    // An account's key file has the same form as an operator's.
    if ValidatorKey::parse(&text).is_some() {
        let cause = "it has 64 hex digits, as a secret key does, so it is not shown; check the path";
        return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
    }
    Ok(text)
}

/// Decodes as [`read_text`] does, and also takes a secret. An error quotes none of the text.
pub fn decode(mut file: impl Read) -> io::Result<String> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    if is_malformed || text.contains('\0') {
        let sound = text.split(['\0', char::REPLACEMENT_CHARACTER]).next().unwrap_or_default();
        let cause = format!(
            "line {} is not UTF-8 text; save the file as plain text in UTF-8",
            1 + line_breaks(sound)
        );
        return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
    }
    // A table of balances may fill half the memory, so the text stays where it is.
    let mark = match text {
        Cow::Owned(text) => return Ok(text),
        Cow::Borrowed(text) => bytes.len() - text.len(),
    };
    bytes.drain(..mark);
    String::from_utf8(bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error.utf8_error()))
}

/// The text of a genesis file. `advice` says how to name another, for what is not text may well be the accounts file.
pub fn read_genesis(path: &Path, advice: &str) -> anyhow::Result<String> {
    let name = path.display();
    read_text(path).map_err(|error| match error.kind() {
        io::ErrorKind::InvalidData => anyhow::anyhow!("{name} is not a genesis file ({error}); {advice}"),
        _ => unreadable(error, format!("the genesis file {name}"), advice),
    })
}

/// How many lines end in `text`, whether in LF, CRLF or CR.
pub fn line_breaks(text: &str) -> usize {
    let lone_returns = text.split('\r').skip(1).filter(|rest| !rest.starts_with('\n'));
    text.matches('\n').count() + lone_returns.count()
}

/// Why `file` cannot be read. `advice` on finding it is left out where the fault is in its text.
pub fn unreadable(error: io::Error, file: impl std::fmt::Display, advice: &str) -> anyhow::Error {
    let context = match error.kind() {
        io::ErrorKind::InvalidData => format!("cannot read {file}"),
        _ => format!("cannot read {file}; {advice}"),
    };
    anyhow::Error::new(error).context(context)
}

/// Writes a new file durably, with the permissions `mode` less the umask.
///
/// It never replaces a file, which might be a key or somebody's only proof of payment. And the file appears only once it is
/// whole, for a part of it would stand in the way of the next attempt.
pub fn create(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    create_with(path, |file| file.write_all(bytes), mode)
}

/// The same for a file that is too large to hold in memory. `write` may be called more than once, each time for all of it.
pub fn create_with(
    path: &Path,
    write: impl Fn(&mut dyn Write) -> io::Result<()>,
    mode: u32,
) -> io::Result<()> {
    create_by(|draft| Ok(linkat(CWD, draft, CWD, path, AtFlags::SYMLINK_FOLLOW)?), path, write, mode)
}

fn create_by(
    link: impl Fn(&Path) -> io::Result<()>,
    path: &Path,
    write: impl Fn(&mut dyn Write) -> io::Result<()>,
    mode: u32,
) -> io::Result<()> {
    let fill = |mut file: &File| write(&mut file).and_then(|()| file.sync_all());
    if let Some((file, draft)) = unnamed_file(folder_of(path), mode) {
        fill(&file)?;
        match link(&draft) {
            Ok(()) => return sync(path),
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => return Err(error),
            Err(_) => {}
        }
    }
    let draft = folder_of(path).join(format!(".draft-{:016x}", rand::random::<u64>()));
    let file = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
    // Some file systems have no links. If the name is taken, the second way fails too.
    let created = fill(&file).and_then(|()| link(&draft).or_else(|_| rename_to_new(&draft, path)));
    let _ = fs::remove_file(draft);
    created.and_then(|()| sync(path))
}

/// Renames a file, unless the new name is taken.
fn rename_to_new(draft: &Path, path: &Path) -> io::Result<()> {
    match renameat_with(CWD, draft, CWD, path, RenameFlags::NOREPLACE) {
        Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => {}
        outcome => return Ok(outcome?),
    }
    // Some cannot do that in one step either, so those who create files in this folder take turns.
    let _turn = Locked::wait(File::create(folder_of(path).join(".tidewater-lock"))?)?;
    match path.symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => fs::rename(draft, path),
        found => found.and(Err(Errno::EXIST.into())),
    }
}

/// A file that vanishes with the process, so that a kill leaves no draft of a secret, and a path by which to link it.
#[cfg(target_os = "linux")]
fn unnamed_file(folder: &Path, mode: u32) -> Option<(File, PathBuf)> {
    use rustix::fs::OFlags;
    let file =
        rustix::fs::open(folder, OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC, mode.into()).ok()?;
    let path = PathBuf::from(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file)));
    path.exists().then(|| (file.into(), path))
}

#[cfg(not(target_os = "linux"))]
fn unnamed_file(_folder: &Path, _mode: u32) -> Option<(File, PathBuf)> {
    None
}

/// Writes a file that holds no secret, in one step, in the place of any that is there.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let path = &through_links(path)?;
    let draft = path.with_added_extension(format!("{:016x}", rand::random::<u64>()));
    create(&draft, bytes, 0o666)?;
    fs::rename(&draft, path).inspect_err(|_| drop(fs::remove_file(&draft)))?;
    sync(path)
}

/// Makes a file durable, and its name.
pub fn sync(path: &Path) -> io::Result<()> {
    [path, folder_of(path)].into_iter().try_for_each(|it| File::open(it)?.sync_all())
}

/// The file that `path` leads to, which need not exist. A rename onto a link would replace the link, and leave that file behind.
pub fn through_links(path: &Path) -> io::Result<PathBuf> {
    // This fails on a loop of links.
    path.try_exists()?;
    match fs::read_link(path) {
        Ok(target) => through_links(&folder_of(path).join(target)),
        Err(error) if matches!(error.kind(), io::ErrorKind::InvalidInput | io::ErrorKind::NotFound) => {
            Ok(path.into())
        }
        Err(error) => Err(error),
    }
}

/// The folder that holds `path`.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A kill or a full disk would leave what a reader can see meanwhile.
    #[test]
    fn a_new_file_appears_whole_or_not_at_all() {
        let (dir, bytes) = (tempfile::tempdir().unwrap(), vec![7; 8 << 20]);
        for path in (0..8).map(|name| dir.path().join(name.to_string())) {
            std::thread::scope(|scope| {
                let writer = scope.spawn(|| create(&path, &bytes, 0o666).unwrap());
                while !writer.is_finished() {
                    assert!(path.metadata().ok().is_none_or(|it| it.len() == bytes.len() as u64));
                }
            });
            create(&path, b"another", 0o666).unwrap_err();
            assert!(fs::read(&path).unwrap() == bytes);
        }
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 8);
    }

    #[test]
    fn without_hard_links_a_file_is_still_created_and_never_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("receipt");
        let as_fat_does = |_: &Path| Err(io::ErrorKind::PermissionDenied.into());
        create_by(as_fat_does, &path, |file| file.write_all(b"first"), 0o666).unwrap();
        create_by(as_fat_does, &path, |file| file.write_all(b"another"), 0o666).unwrap_err();
        assert_eq!(fs::read(&path).unwrap(), b"first");
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
    }

    #[test]
    fn without_hard_links_a_file_does_not_appear_while_it_is_written() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("blocks");
        let write = |file: &mut dyn Write| {
            assert!(!path.exists(), "a kill would leave it cut");
            file.write_all(b"whole")
        };
        create_by(|_| Err(io::ErrorKind::PermissionDenied.into()), &path, write, 0o666).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"whole");
    }

    #[test]
    fn text_in_another_encoding_is_refused_with_its_line() {
        for bytes in [&b"a\r\nb\rdonn\xe9es"[..], b"\n\nk\0e\0y\0"] {
            assert!(decode(bytes).unwrap_err().to_string().starts_with("line 3 is not UTF-8"));
        }
    }
}
