//! Parsing a large file on a second thread, while its earlier entries are being saved.

use std::sync::mpsc::sync_channel;
use std::thread::Scope;

use spectra::TracedEntry;

/// Entries are handed over once they weigh so many peaks. An entry's texts weigh as much as some.
const CHUNK_PEAKS: usize = 32 << 10;
const TEXT_PEAKS: usize = 32;
const CHUNKS_AHEAD: usize = 4;

/// The same items, up to the first error. Reading stops once they are dropped.
pub fn read_ahead<'scope, Failure: Send + 'scope>(
    threads: &'scope Scope<'scope, '_>,
    entries: impl Iterator<Item = Result<TracedEntry, Failure>> + Send + 'scope,
) -> impl Iterator<Item = Result<TracedEntry, Failure>> {
    let (sender, chunks) = sync_channel(CHUNKS_AHEAD);
    let reading = threads.spawn(move || {
        let (mut chunk, mut peaks) = (Vec::new(), 0);
        for entry in entries {
            chunk.push(entry);
            let Some(Ok(TracedEntry { entry, .. })) = chunk.last() else { break };
            peaks += entry.spectrum().mz.len() + TEXT_PEAKS;
            if peaks >= CHUNK_PEAKS {
                sender.send(std::mem::take(&mut chunk)).ok()?;
                peaks = 0;
            }
        }
        sender.send(chunk).ok()
    });
    // A reader that has died must not pass for the end of the file.
    let end = std::iter::once_with(move || reading.join().expect("reading does not panic"));
    chunks.into_iter().flatten().chain(end.filter_map(|_| None))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_entry_comes_in_order_up_to_the_first_error_and_dropping_ends_the_reading() {
        let item = |index| match index {
            5000 => Err(index),
            _ => Ok(spectra::Entry { index, ..Default::default() }.into()),
        };
        std::thread::scope(|threads| {
            assert!(read_ahead(threads, (0..3000).map(item)).eq((0..3000).map(item)));
            assert!(read_ahead(threads, (0..).map(item)).eq((0..=5000).map(item)));
            assert_eq!(read_ahead(threads, std::iter::repeat(0).map(item)).next(), Some(item(0)));
        });
    }
}
