//! Parsing a large file on a second thread, while its earlier entries are being saved.

use std::thread::Scope;

use library::handover::{handover, weight_of};
use spectra::TracedEntry;

/// The same items, up to the first error. Reading stops once they are dropped.
pub fn read_ahead<'scope, Failure: Send + 'scope>(
    threads: &'scope Scope<'scope, '_>,
    entries: impl Iterator<Item = Result<TracedEntry, Failure>> + Send + 'scope,
) -> impl Iterator<Item = Result<TracedEntry, Failure>> {
    let (mut giver, taken) = handover();
    let reading = threads.spawn(move || {
        for entry in entries {
            let peaks = entry.as_ref().ok().map(|traced| weight_of(&traced.entry));
            if !giver.push(entry, peaks.unwrap_or(0)) || peaks.is_none() {
                break;
            }
        }
    });
    // A reader that has died must not pass for the end of the file.
    let end = std::iter::once_with(move || reading.join().expect("reading does not panic"));
    taken.chain(end.filter_map(|()| None))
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
