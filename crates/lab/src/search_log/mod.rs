//! Who searched this node: one row for each researcher and day, in one small file for each day.
//!
//! A lab sees every batch of the mesh, hundreds a second, so a line for each would cover minutes
//! before it reached any sensible bound. A batch only adds to its row in memory. The rows are
//! saved and synced once a minute, and no search waits for that: a crash costs the last minute.

mod day;
mod days;
mod row;

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io};

use api::{SearchLogRow, SeenNames};
use compact_str::CompactString;
use search::{Decline, LogEntry};
use spectra::SearchOptions;
use tokio::sync::Notify;

use self::day::Day;
use self::days::Days;
use self::row::{DefaultOptionsBatch, Row};
use crate::synced_file;

const DAYS_KEPT: u32 = 90;
/// Five seconds of a full mesh.
const MAX_PENDING: usize = 2048;
const SAVE_EVERY: Duration = Duration::from_secs(60);
const SECONDS_PER_DAY: u64 = 24 * 60 * 60;

/// What has been noted since the last save.
#[derive(Default)]
struct Unsaved {
    /// By day. It holds more than one only around midnight, or when the clock jumps.
    days: Vec<(u64, Day)>,
    /// These go into their rows many at a time. One by one, each would find its row out of the
    /// processor's cache.
    pending: Vec<(CompactString, DefaultOptionsBatch)>,
}

impl Unsaved {
    fn day_of(&mut self, time: u64) -> &mut Day {
        let today = time / SECONDS_PER_DAY;
        let place = self.days.iter().position(|(day, _)| *day == today).unwrap_or_else(|| {
            self.days.push((today, Day::default()));
            self.days.len() - 1
        });
        &mut self.days[place].1
    }

    fn add(&mut self, time: u64, researcher: &str, row: Row) {
        self.day_of(time).add(researcher, row);
    }

    fn add_pending(&mut self) {
        let mut pending = std::mem::take(&mut self.pending);
        for (researcher, batch) in pending.drain(..) {
            self.add(batch.time, &researcher, batch.into());
        }
        self.pending = pending;
    }

    /// Keeps rows that could not be saved for the next try, unless that has gone on for months.
    fn put_back(&mut self, day: u64, rows: Day) {
        if self.days.len() < DAYS_KEPT as usize {
            self.day_of(day * SECONDS_PER_DAY).merge(&rows);
        }
    }

    fn is_empty(&self) -> bool {
        self.days.is_empty() && self.pending.is_empty()
    }
}

pub struct SearchLog {
    folder: PathBuf,
    default_options: SearchOptions,
    unsaved: Mutex<Unsaved>,
    has_unsaved: Notify,
    saving: Mutex<()>,
}

impl SearchLog {
    pub fn in_folder(folder: PathBuf) -> SearchLog {
        let (unsaved, has_unsaved, saving) = Default::default();
        SearchLog {
            folder,
            default_options: SearchOptions::default(),
            unsaved,
            has_unsaved,
            saving,
        }
    }

    pub fn note(&self, batches: &[LogEntry], declined_fetches: &[(CompactString, Decline)]) {
        self.note_at(now(), batches, declined_fetches);
    }

    fn note_at(
        &self,
        time: u64,
        batches: &[LogEntry],
        declined_fetches: &[(CompactString, Decline)],
    ) {
        let mut unsaved = self.unsaved.lock().unwrap();
        let was_empty = unsaved.is_empty();
        for entry in batches {
            let researcher = &entry.params.researcher;
            entry.params.groups.iter().for_each(|group| unsaved.day_of(time).add_group(group));
            match DefaultOptionsBatch::of(time, entry, &self.default_options) {
                Some(batch) => unsaved.pending.push((researcher.clone(), batch)),
                None => {
                    unsaved.add(time, researcher, Row::of_batch(time, entry, &self.default_options))
                }
            }
            if unsaved.pending.len() == MAX_PENDING {
                unsaved.add_pending();
            }
        }
        for (researcher, decline) in declined_fetches {
            unsaved.add(time, researcher, Row::of_decline(time, *decline));
        }
        if was_empty && !unsaved.is_empty() {
            self.has_unsaved.notify_one();
        }
    }

    /// Each node has its own moment in the minute. One batch reaches all labs together, and
    /// thousands that then saved together would stall the machines that they share.
    pub async fn save_forever(self: Arc<Self>) {
        let (start, phase) = (Instant::now(), SAVE_EVERY.mul_f64(rand::random()));
        loop {
            self.has_unsaved.notified().await;
            let minutes = (start.elapsed() + phase).div_duration_f64(SAVE_EVERY);
            tokio::time::sleep(SAVE_EVERY.mul_f64(1.0 - minutes.fract())).await;
            let log = self.clone();
            let _ = tokio::task::spawn_blocking(move || log.save()).await;
        }
    }

    /// Blocks.
    pub fn save(&self) {
        let _saving = self.saving.lock().unwrap();
        let mut unsaved = std::mem::take(&mut *self.unsaved.lock().unwrap());
        unsaved.add_pending();
        unsaved.days.sort_by_key(|(day, _)| *day);
        for (day, rows) in unsaved.days {
            if let Err(error) = self.add_to_file(day, &rows) {
                tracing::warn!(%error, "cannot save the search log, and will try again");
                self.unsaved.lock().unwrap().put_back(day, rows);
                self.has_unsaved.notify_one();
            } else if let Err(error) = self.remove_old_days() {
                tracing::warn!(%error, "cannot remove the oldest days of the search log");
            }
        }
    }

    fn add_to_file(&self, day: u64, more: &Day) -> io::Result<()> {
        let days = Days::in_folder(&self.folder)?;
        let path = days.path_of(day);
        let mut rows = Day::read(&path)?;
        rows.merge(more);
        let bytes = rows.to_bytes()?;
        fs::create_dir_all(&self.folder)?;
        days.make_latest(day)?;
        synced_file::replace(&path, &self.folder.join("draft"), &bytes)
    }

    fn remove_old_days(&self) -> io::Result<()> {
        Days::in_folder(&self.folder)?
            .latest_first()
            .skip(DAYS_KEPT as usize)
            .try_for_each(fs::remove_file)
    }

    /// The rows of the last `days` days on which there were searches, latest first. Blocks.
    pub fn read(&self, days: u32) -> io::Result<Vec<SearchLogRow>> {
        self.save();
        let mut searchers = Vec::new();
        for path in Days::in_folder(&self.folder)?.latest_first().take(days as usize) {
            let rows = Day::read(&path)?.rows.into_iter();
            searchers.extend(rows.map(|(researcher, row)| row.describe(researcher.into())));
        }
        searchers.sort_by(|a, b| (b.last, &a.researcher).cmp(&(a.last, &b.researcher)));
        Ok(searchers)
    }

    /// Everybody in the log. Blocks.
    pub fn names(&self) -> io::Result<SeenNames> {
        self.save();
        let mut names = SeenNames::default();
        for path in Days::in_folder(&self.folder)?.latest_first() {
            let Day { rows, groups } = Day::read(&path)?;
            names.researchers.extend(rows.into_keys().map(String::from));
            names.groups.extend(groups.into_iter().map(String::from));
        }
        Ok(names)
    }
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[cfg(test)]
mod tests {
    use search::BatchParams;

    use super::day::MAX_ROWS;
    use super::*;

    fn note(log: &SearchLog, time: u64, researcher: &str, spectra: u32) {
        let params = Arc::new(BatchParams { researcher: researcher.into(), ..Default::default() });
        let entry = LogEntry { params, spectra, has_after: false, outcome: Ok(0) };
        log.note_at(time, &[entry], &[]);
    }

    #[test]
    fn a_day_that_release_0_1_saved_is_added_to() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("day-000000"), b"\x01\x01\x03ada\x0a\x14\x02\x64").unwrap();
        let log = SearchLog::in_folder(folder.path().into());
        note(&log, 30, "ada", 5);
        let row = &log.read(1).unwrap()[0];
        assert_eq!((row.first, row.last, row.batches, row.spectra), (10, 30, 3, 105));
    }

    #[test]
    fn a_days_batches_add_up_across_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let log = SearchLog::in_folder(folder.path().into());
        note(&log, 100, "ada", 200);
        note(&log, SECONDS_PER_DAY, "ada", 1);
        log.save();
        let log = SearchLog::in_folder(folder.path().into());
        note(&log, 160, "ada", 5);
        let rows: Vec<_> = log
            .read(7)
            .unwrap()
            .iter()
            .map(|row| (row.first, row.last, row.batches, row.spectra))
            .collect();
        assert_eq!(rows, [(SECONDS_PER_DAY, SECONDS_PER_DAY, 1, 1), (100, 160, 2, 205)]);
    }

    /// `/dev/null` takes every write and keeps none, as a disk's cache does when the power is cut.
    /// Only a sync shows the difference.
    #[test]
    fn a_day_is_not_replaced_by_a_draft_that_is_not_on_the_disk() {
        let folder = tempfile::tempdir().unwrap();
        let log = SearchLog::in_folder(folder.path().into());
        note(&log, 100, "ada", 200);
        log.save();
        std::os::unix::fs::symlink("/dev/null", folder.path().join("draft")).unwrap();
        note(&log, 160, "ada", 5);
        assert_eq!(log.read(1).unwrap().iter().map(|row| row.spectra).sum::<u64>(), 200);
    }

    #[test]
    fn a_day_that_cannot_be_read_for_now_is_not_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let (log, day) =
            (SearchLog::in_folder(folder.path().into()), folder.path().join("day-000000"));
        // A link to itself gives an error even to root, and a rename can replace it.
        std::os::unix::fs::symlink(&day, &day).unwrap();
        note(&log, 160, "ada", 5);
        log.save();
        assert!(day.is_symlink());
        assert!(log.read(1).is_err(), "the day passes for one without searches");

        fs::remove_file(&day).unwrap();
        assert_eq!(log.read(1).unwrap()[0].spectra, 5);
    }

    #[test]
    fn a_full_log_keeps_the_searches_that_are_made_while_the_clock_is_back() {
        let folder = tempfile::tempdir().unwrap();
        let log = SearchLog::in_folder(folder.path().into());
        (1000..1090).for_each(|day| note(&log, day * SECONDS_PER_DAY, "ada", 1));
        log.save();
        // Earlier releases kept no order.
        fs::remove_file(folder.path().join("order")).unwrap_or_default();
        for (day, researcher) in [(5, "eve"), (1090, "ada")] {
            note(&log, day * SECONDS_PER_DAY, researcher, 1);
            log.save();
        }
        let days = |count| {
            Vec::from_iter(log.read(count).unwrap().iter().map(|row| row.last / SECONDS_PER_DAY))
        };
        assert_eq!(days(3), [1090, 1089, 5]);
        assert_eq!(days(u32::MAX), Vec::from_iter((1002..=1090).rev().chain([5])));
    }

    #[test]
    fn rows_and_days_are_bounded_and_no_batch_of_a_kept_day_goes_uncounted() {
        let folder = tempfile::tempdir().unwrap();
        let log = SearchLog::in_folder(folder.path().into());
        (0..MAX_ROWS + 50).for_each(|n| note(&log, 0, &format!("researcher-{n}"), 1));
        let rows = log.read(1).unwrap();
        assert!(rows.len() <= MAX_ROWS + 1);
        assert_eq!(rows.iter().map(|row| row.batches).sum::<u64>(), MAX_ROWS as u64 + 50);

        (1..=100).for_each(|day| note(&log, day * SECONDS_PER_DAY, "ada", 1));
        let rows = log.read(u32::MAX).unwrap();
        assert_eq!((rows.len(), rows[0].last), (DAYS_KEPT as usize, 100 * SECONDS_PER_DAY));
    }
}
