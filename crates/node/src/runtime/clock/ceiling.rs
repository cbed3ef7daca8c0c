//! Under protocol 1 a time that has leapt ahead never comes back, so no jump ahead is believed for having lasted, or for a restart.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use super::Setting;

/// The file in the data folder that has the boot's id and the ceiling.
pub(super) const NOTE: &str = "clock";
/// Its last line, once the chain has agreed with the clock.
const AGREED: &str = "agreed\n";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// The two clocks are not read at one instant, so the setting wavers by less than this.
const NOTED_WITHIN_MS: u128 = 1_000;

/// The highest setting that has been believed since the boot. An operator lifts it by deleting the note.
pub(super) struct Ceiling {
    /// With whether the chain has ever agreed with the clock. Until then it may be a first reading that was wrong.
    highest: Option<(Setting, bool)>,
    noted: Option<(Setting, bool)>,
    note: PathBuf,
    boot: Option<String>,
}

impl Ceiling {
    /// A jump back that lasts this long is believed. If that is wrong, it only holds the time still.
    pub(super) const DOUBT_OF_JUMP_BACK: Duration = Duration::from_secs(3_600);
    pub(super) const ADVICE: &str = "delete `clock` in the data folder and restart";

    pub(super) fn open(data_dir: &Path) -> Self {
        let (note, boot) = (data_dir.join(NOTE), fs::read_to_string(BOOT_ID).ok());
        let text = fs::read_to_string(&note).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(path = %note.display(), %error, "the clock's note cannot be read, so the clock is believed");
            }
            String::new()
        });
        let noted = boot.as_ref().and_then(|boot| {
            let (highest, rest) = text.strip_prefix(boot)?.split_once('\n')?;
            Some((highest.parse().ok()?, rest == AGREED))
        });
        Self { highest: noted, noted, note, boot }
    }

    pub(super) fn cap(&self, setting: Setting) -> Setting {
        self.highest.map_or(setting, |(highest, _)| setting.min(highest))
    }

    /// It writes only at a boot's first start, at the chain's first agreement, and after a jump.
    pub(super) fn on_believed(&mut self, setting: Setting, chain_agrees: bool) {
        let (highest, has_agreed) = *self.highest.insert(match self.highest {
            Some((highest, has_agreed)) if has_agreed || !chain_agrees => (highest.max(setting), has_agreed),
            _ => (setting, chain_agrees),
        });
        if let Some(boot) = &self.boot
            && self
                .noted
                .is_none_or(|noted| noted.0.abs_diff(highest) > NOTED_WITHIN_MS || noted.1 != has_agreed)
        {
            self.noted = self.highest;
            // No sync, for a power cut ends the boot.
            let draft = self.note.with_extension("new");
            let written =
                fs::write(&draft, format!("{boot}{highest}\n{}", if has_agreed { AGREED } else { "" }));
            if let Err(error) = written.and_then(|()| fs::rename(&draft, &self.note)) {
                tracing::warn!(path = %self.note.display(), %error, "the clock's note cannot be written");
            }
        }
    }
}
