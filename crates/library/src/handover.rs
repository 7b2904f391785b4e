//! Hands a deposit's entries from one thread to the next, with only so many peaks under way.

use std::sync::mpsc::{SyncSender, sync_channel};

use spectra::DepositEntry;

/// Entries are handed over once they weigh so many peaks.
pub(crate) const CHUNK_PEAKS: usize = 32 << 10;
const TEXT_PEAKS: usize = 32;
const CHUNKS_AHEAD: usize = 4;

/// An entry's peaks, and as many more as its texts weigh.
pub fn weight_of(entry: &DepositEntry) -> usize {
    entry.spectrum().mz.len() + TEXT_PEAKS
}

/// The giving end.
pub struct Handover<T> {
    sender: SyncSender<Vec<T>>,
    chunk: Vec<T>,
    peaks: usize,
}

/// The taking end gives the same items in order, until the other end is dropped.
pub fn handover<T>() -> (Handover<T>, impl Iterator<Item = T>) {
    let (sender, chunks) = sync_channel(CHUNKS_AHEAD);
    (Handover { sender, chunk: Vec::new(), peaks: 0 }, chunks.into_iter().flatten())
}

impl<T> Handover<T> {
    /// Waits while too much is under way. It says whether the other end still takes items.
    pub fn push(&mut self, item: T, peaks: usize) -> bool {
        self.chunk.push(item);
        self.peaks += peaks;
        if self.peaks < CHUNK_PEAKS {
            return true;
        }
        // One spectrum can outweigh the whole queue. Empty chunks take the places that it is worth,
        // so that the longest are done with before the next is read.
        let places = (std::mem::take(&mut self.peaks) / CHUNK_PEAKS).min(CHUNKS_AHEAD + 2);
        (0..places).all(|_| self.sender.send(std::mem::take(&mut self.chunk)).is_ok())
    }
}

impl<T> Drop for Handover<T> {
    fn drop(&mut self) {
        let _ = self.sender.send(std::mem::take(&mut self.chunk));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    /// The most items of so many `peaks` that were alive at once, beside a slow taker.
    fn most_alive(peaks: usize) -> usize {
        let (counter, (mut giver, items)) = (Arc::new(()), handover());
        let taker = std::thread::spawn(move || {
            items.map(|_item| std::thread::sleep(std::time::Duration::from_millis(1))).count()
        });
        let give = |_| {
            let (item, alive) = (counter.clone(), Arc::strong_count(&counter) - 1);
            assert!(giver.push(item, peaks));
            alive
        };
        let most = (0..101).map(give).max().unwrap();
        drop(giver);
        assert_eq!(taker.join().unwrap(), 101);
        most
    }

    #[test]
    fn the_longest_spectra_go_one_at_a_time() {
        assert_eq!(most_alive(1_000_000), 1);
        assert!(most_alive(2 * CHUNK_PEAKS) <= 4);
        assert!(most_alive(CHUNK_PEAKS / 2) <= 2 * (CHUNKS_AHEAD + 2));
    }
}
