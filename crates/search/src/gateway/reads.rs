//! When a gateway reads the directory, and whether a read is newer than a request.

use std::time::{Duration, Instant};

/// The directory is read at least this often.
pub const POLL: Duration = Duration::from_millis(500);
/// However many requests wait, the directory is not read more often than this.
const SHORTEST_POLL: Duration = Duration::from_millis(20);
/// So many reads overlap, so that a batch waits for little more than its own.
const OVERLAP: u32 = 8;

/// Reads are numbered from 1, so that their order rests on no clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct ReadNumber(u64);

/// A request's wish for a read that begins after this one.
#[derive(Clone, Copy)]
pub struct Wanted(ReadNumber);

#[derive(Clone, Copy)]
pub struct Read<Time> {
    number: ReadNumber,
    pub asked_at: Time,
}

#[derive(Default)]
pub struct Reads {
    latest: ReadNumber,
    /// Since when the gateway has been trying to renew its view.
    trying_since: Option<Instant>,
    /// How long a read takes. One slow read raises it only a little.
    usual: Duration,
    /// When the last read began that has reached the directory's end.
    last_whole: Option<Instant>,
    /// The last read that is wholly in the view.
    in_view: ReadNumber,
    /// Until the view is renewed, reads go the long way round, and no batch waits for them.
    is_detoured: bool,
}

impl Reads {
    pub const MOST_AT_ONCE: usize = 2 * OVERLAP as usize;

    /// To be called before each page is asked for.
    pub fn begin<Time: Copy + Into<Instant>>(&mut self, asked_at: Time) -> Read<Time> {
        self.trying_since.get_or_insert(asked_at.into());
        self.latest.0 += 1;
        Read { number: self.latest, asked_at }
    }

    /// When a read is due after one that was `begun`: if some request waits for it, and otherwise.
    pub fn next_after(&self, begun: Instant) -> (Instant, Instant) {
        (begun + (self.usual / OVERLAP).clamp(SHORTEST_POLL, POLL), begun + POLL)
    }

    /// To be called once the gateway has taken in a read's last page.
    pub fn note_whole(&mut self, read: Read<impl Into<Instant>>, now: Instant) {
        let begun = read.asked_at.into();
        self.usual = (now - begun).min(self.usual * 5 / 4 + SHORTEST_POLL);
        self.last_whole = self.last_whole.max(Some(begun));
    }

    /// Says whether an ordinary read must follow, which is not so if a later glance has succeeded.
    pub fn note_failed_glance(&mut self, read: Read<impl Into<Instant>>) -> bool {
        if self.last_whole > Some(read.asked_at.into()) {
            return false;
        }
        // Where reads are slow, an ordinary one takes more time than a batch has.
        self.is_detoured = self.are_slow();
        true
    }

    /// Says whether no later read is in the view already.
    pub(super) fn note_in_view<Time>(&mut self, read: &Read<Time>) -> bool {
        (self.trying_since, self.is_detoured) = (None, false);
        let last = self.in_view;
        self.in_view = last.max(read.number);
        last < read.number
    }

    /// Whether the gateway has heard of all that the directory held at `moment`.
    pub fn has_read_since(&self, moment: Instant) -> bool {
        self.last_whole >= Some(moment)
    }

    /// For a read with all that the directory holds now. The caller must tell the reader.
    pub fn want_one(&self) -> Wanted {
        Wanted(self.latest)
    }

    pub fn is_in_view(&self, Wanted(earlier): Wanted) -> bool {
        self.in_view > earlier
    }

    /// There is nothing to wait for if the directory is known to take longer than `patience`.
    pub(super) fn give_up_at(&self, patience: Duration, now: Instant) -> Instant {
        let is_late =
            self.usual > patience || self.trying_since.is_some_and(|since| now - since > patience);
        if is_late { now } else { now + patience }
    }

    /// Whether a read that is not in the view yet is still worth waiting for.
    pub(super) fn may_come(&self, give_up: Instant, now: Instant) -> bool {
        !self.is_detoured && now < give_up
    }

    /// Whether a batch had better begin while it waits for its read.
    pub(super) fn are_slow(&self) -> bool {
        self.usual > SHORTEST_POLL
    }

    pub(super) fn usual_time(&self) -> Duration {
        self.usual
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_later_read_renews_the_view_and_it_counts_although_a_glance_has_failed() {
        let (mut reads, now) = (Reads::default(), Instant::now());
        let (earlier, wanted) = (reads.begin(now), reads.want_one());
        reads.note_in_view(&earlier);
        assert!(!reads.is_in_view(wanted));
        reads.is_detoured = true;
        let later = reads.begin(now);
        reads.note_in_view(&later);
        assert!(reads.is_in_view(wanted));
    }

    #[test]
    fn a_late_read_counts_only_if_it_began_after_it_was_wanted() {
        let (mut reads, now) = (Reads::default(), Instant::now());
        let (earlier, wanted) = (reads.begin(now), reads.want_one());
        let give_up = reads.give_up_at(POLL, now);
        reads.note_in_view(&earlier);
        assert!(!reads.is_in_view(wanted) && reads.may_come(give_up, now));
        assert!(!reads.may_come(give_up, now + POLL));
        let later = reads.begin(now);
        reads.note_in_view(&later);
        assert!(reads.is_in_view(wanted));
    }
}
