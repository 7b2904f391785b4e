//! Labs that have yet to confirm their records, after the directory has restarted.
//!
//! A directory cannot tell whether it came back from a backup, so its count for a lab means nothing
//! until that lab agrees. Nearly all do within a few seconds. For that long the gateway keeps what
//! it knew of the others, and lets its view age as if the directory were still away. Only then
//! does it list the rest as `unproven`.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use search::{Member, View};
use spectra::LabId;

const TIME_TO_CONFIRM: Duration = Duration::from_secs(8);
/// Waiting has a price, for labs that vouch are missing for a moment after each deposit. So it also
/// ends when no lab has confirmed for this long: the rest are probably down.
const LULL: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub struct Doubts {
    /// What the view will say of these labs, unless they confirm in time.
    held_back: HashMap<LabId, Member>,
    wait: Option<Wait>,
}

struct Wait {
    began: Instant,
    labs: usize,
    /// When that count last changed.
    changed: Instant,
}

impl Doubts {
    /// The directory has gone back, and may no longer know that these labs exist.
    pub fn doubt_all(&mut self, view: &View) {
        for member in view.roster().iter() {
            self.held_back.insert(member.id, Member { is_confirmed: false, ..member.clone() });
        }
    }

    pub fn set_member(&mut self, view: &mut View, member: Member) {
        self.held_back.remove(&member.id);
        let was_confirmed = view.member(&member.name).is_some_and(|known| known.is_confirmed);
        if was_confirmed && !member.is_confirmed {
            self.held_back.insert(member.id, member);
        } else {
            view.set_member(member);
        }
    }

    pub fn remove_member(&mut self, view: &mut View, member: Member) {
        self.held_back.remove(&member.id);
        view.remove_member(member);
    }

    /// Called after each whole read of the directory. Says whether the view is now as fresh as that.
    pub fn resolve(&mut self, view: &mut View, now: Instant) -> bool {
        let labs = self.held_back.len();
        let wait = self.wait.get_or_insert(Wait { began: now, labs, changed: now });
        if std::mem::replace(&mut wait.labs, labs) != labs {
            wait.changed = now;
        }
        if labs > 0 && now < (wait.began + TIME_TO_CONFIRM).min(wait.changed + LULL) {
            return false;
        }
        self.wait = None;
        self.held_back.drain().for_each(|(_, member)| view.set_member(member));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(id: u32, deposits: u32, is_confirmed: bool) -> Member {
        let (name, (contact, retired, latest)) = (format!("lab-{id}").into(), Default::default());
        Member { id: LabId(id), name, contact, deposits, retired, latest, is_confirmed }
    }

    #[test]
    fn the_view_is_not_fresh_while_it_trusts_a_lab_that_is_in_doubt() {
        let (mut doubts, mut view, now) = (Doubts::default(), View::default(), Instant::now());
        (0..3).for_each(|id| doubts.set_member(&mut view, member(id, 5, true)));
        assert!(doubts.resolve(&mut view, now));

        // The directory has lost three deposits of lab 1, and all of lab 2.
        doubts.doubt_all(&view);
        doubts.set_member(&mut view, member(1, 2, false));
        assert!(!doubts.resolve(&mut view, now));
        doubts.set_member(&mut view, member(0, 5, true));
        assert!(!doubts.resolve(&mut view, now + LULL));
        assert_eq!(view.roster()[1], member(1, 5, true));

        assert!(doubts.resolve(&mut view, now + 2 * LULL));
        let expected = [member(0, 5, true), member(1, 2, false), member(2, 5, false)];
        assert_eq!(view.roster()[..], expected);
    }
}
