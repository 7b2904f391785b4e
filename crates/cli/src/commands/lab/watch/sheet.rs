//! The SDRF file, which must have stopped changing before a run takes its rows.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use super::folder::Stamp;

pub struct Sheet {
    path: Option<PathBuf>,
    settle: Duration,
    stamp: Option<Stamp>,
    since: Instant,
    has_settled: bool,
}

impl Sheet {
    pub fn new(path: Option<PathBuf>, settle: Duration, now: Instant) -> Self {
        let stamp = path.as_deref().map(Stamp::of);
        Self { has_settled: path.is_none(), path, settle, stamp, since: now }
    }

    /// Returns whether it has changed since the last look.
    pub fn look(&mut self, now: Instant) -> bool {
        let stamp = self.path.as_deref().map(Stamp::of);
        let has_changed = stamp != self.stamp;
        if has_changed {
            (self.stamp, self.since, self.has_settled) = (stamp, now, false);
        }
        self.has_settled |= now - self.since >= self.settle;
        has_changed
    }

    /// Whether it had settled at the last look, and is still the same. True if there is none.
    pub fn is_finished(&self) -> bool {
        self.has_settled && self.path.as_deref().map(Stamp::of) == self.stamp
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sheet_is_finished_once_it_has_stopped_growing() {
        let (file, start) = (tempfile::NamedTempFile::new().unwrap(), Instant::now());
        let mut sheet = Sheet::new(Some(file.path().into()), Duration::from_secs(10), start);
        let mut is_finished = |second| {
            sheet.look(start + Duration::from_secs(second));
            sheet.is_finished()
        };
        assert!(!is_finished(0));
        std::fs::write(&file, "one row").unwrap();
        assert_eq!([9, 18, 19, 20].map(is_finished), [false, false, true, true]);
        std::fs::write(&file, "one row, and another").unwrap();
        assert!(!sheet.is_finished());
        assert!(Sheet::new(None, Duration::from_secs(10), start).is_finished());
    }
}
