//! Tells a disk from a copy of it, by the serial numbers that the kernel gives.
//!
//! A volume that is made from a snapshot has the same files and inodes as the first, and another serial.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::files::if_present;
use crate::seal::{checksum, encode};

const DEVICES: &str = "/sys/dev/block";

/// Where the drivers of NVMe, SCSI and virtio name a disk.
const SERIALS: [&str; 3] = ["wwid", "device/wwid", "serial"];

/// Of all the disks under the file system of `dir`. There is none unless each has a serial.
pub(super) fn id(dir: &Path) -> io::Result<Option<u64>> {
    let device = fs::metadata(dir)?.dev();
    let name = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    Ok(serials(&Path::new(DEVICES).join(name))?.map(|serials| checksum(0, &encode(&serials))))
}

fn serials(device: &Path) -> io::Result<Option<Vec<Vec<u8>>>> {
    if device.join("partition").exists() {
        return serials(&device.join(".."));
    }
    // LVM, RAID and encryption name what they are built on.
    let parts = if_present(fs::read_dir(device.join("slaves")))?.into_iter().flatten();
    let parts: Vec<_> = parts.map(|part| serials(&part?.path())).collect::<io::Result<_>>()?;
    if !parts.is_empty() {
        let mut all = parts.into_iter().collect::<Option<Vec<_>>>().map(|it| it.concat());
        all.iter_mut().for_each(|it| it.sort());
        return Ok(all);
    }
    // A driver refuses the read if its disk has none.
    let found = SERIALS.iter().filter_map(|name| fs::read(device.join(name)).ok());
    Ok(found.map(|it| it.trim_ascii().to_vec()).find(|it| !it.is_empty()).map(|it| vec![it]))
}

#[test]
fn a_volume_is_known_by_all_the_disks_under_it_and_not_by_their_names() {
    let root = tempfile::tempdir().unwrap();
    let shell = |line: &str| {
        let done = std::process::Command::new("sh").args(["-ec", line]).current_dir(&root).status();
        assert!(done.unwrap().success());
        serials(&root.path().join("volume")).unwrap()
    };
    let both = Some(vec![b"one".to_vec(), b"two".to_vec()]);
    let built = "mkdir -p a/a1 b/device volume/slaves; echo two > a/wwid; echo 1 > a/a1/partition; \
                 echo one > b/device/wwid; ln -s ../../a/a1 ../../b volume/slaves";
    assert_eq!(shell(built), both);
    assert_eq!(shell("mv volume/slaves/a1 volume/slaves/c1"), both);
    assert_ne!(shell("echo three > a/wwid"), both);
    assert_eq!(shell("echo > a/wwid"), None);
}
