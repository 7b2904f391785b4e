//! What the leader has heard from the keepers: who speaks for which seat, and who should have one.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::keepers::{Awaited, Keeper, Panel, Panels, Standing, TIME_TO_LEAVE, Word};
use crate::storage::Applied;

/// A keeper speaks every 2 s.
const PRESENT_FOR: Duration = Duration::from_secs(5);
/// So long must a leader have heard others, and not this keeper. No safety rests on it.
const DROPPED_AFTER: Duration = Duration::from_secs(3600);
/// Clean stops leave so many seats, or a mesh that is shut down would depend on its last node alone.
const FEWEST_SEATS: usize = 6;

#[derive(Clone, Default)]
pub struct Heard {
    /// By key, so only the authority can make it grow.
    voices: BTreeMap<Keeper, Voice>,
    /// Since when words have come without a pause, as they do only at a leader.
    since: Option<Instant>,
}

#[derive(Clone)]
struct Voice {
    word: Word,
    first: Instant,
    last: Instant,
    took_leave: Option<Instant>,
}

impl Voice {
    fn is_present(&self) -> bool {
        self.last.elapsed() < PRESENT_FOR
    }

    /// When it stopped on purpose, unless it has come back.
    fn left(&self) -> Option<Instant> {
        self.took_leave.filter(|at| self.last < *at + 2 * TIME_TO_LEAVE)
    }
}

impl Heard {
    pub fn note(&mut self, keeper: Keeper, word: Word) {
        let now = Instant::now();
        if self.present().next().is_none() {
            self.since = Some(now);
        }
        let new = || Voice { word: word.clone(), first: now, last: now, took_leave: None };
        let voice = self.voices.entry(keeper).or_insert_with(new);
        let progress = |it: &Word| {
            (it.saved.filter(|saved| saved.era == it.era).map(|it| it.revision), it.owes.is_some())
        };
        // Words can overtake each other on their ways.
        if voice.word.era != word.era || progress(&voice.word) <= progress(&word) {
            voice.word = word;
        }
        voice.last = now;
    }

    pub fn note_leaving(&mut self, keeper: &Keeper) {
        if let Some(voice) = self.voices.get_mut(keeper) {
            voice.took_leave = Some(Instant::now());
        }
    }

    fn present(&self) -> impl Iterator<Item = (&Keeper, &Voice)> {
        self.voices.iter().filter(|(_, voice)| voice.is_present())
    }

    /// The key that speaks for a seat, and that is never one for two. A node may have been certified
    /// again, so it is the latest of the seat's name, unless that name has several seats.
    fn holder<'a>(&'a self, seat: &'a Keeper, panels: &Panels, now: &Applied) -> &'a Keeper {
        if panels.is_name_shared(seat) {
            return seat;
        }
        let namesakes = self.voices.range(seat.namesakes());
        let valid = namesakes.filter(|(key, _)| !now.state.has_revoked_keeper(key));
        valid.max_by_key(|(_, voice)| voice.last).map_or(seat, |(key, _)| key)
    }

    /// `judge` is given the holder's word in the present era, if there is one.
    pub fn standing(
        &self,
        seat: &Keeper,
        panels: &Panels,
        now: &Applied,
        judge: impl Fn(&Word) -> Standing,
    ) -> Standing {
        let holder = self.holder(seat, panels, now);
        match self.voices.get(holder).filter(|it| it.word.era == now.state.cursor().era) {
            _ if now.state.has_revoked_keeper(holder) => Standing::Spent,
            Some(voice) => judge(&voice.word),
            None => Standing::Awaited,
        }
    }

    pub fn awaited_to_save(&self, revision: u64, now: &Applied) -> Awaited {
        let needed = now.state.last_record_by(revision);
        let judge = |word: &Word| match word.saved {
            Some(saved) if saved.era == word.era && saved.revision >= needed => Standing::Counts,
            _ => Standing::Awaited,
        };
        let panels = now.state.panels();
        if panels.all.is_empty() {
            // The first panel is on its way, unless the mesh has no keepers.
            return self.present().map(|(keeper, _)| keeper.name.clone()).collect();
        }
        panels.awaited_to_save(|seat| self.standing(seat, &panels, now, judge))
    }

    /// Those that are present and can save. Two keys of one name are two nodes if they speak by turns.
    pub fn able(&self, now: &Applied) -> Panel {
        let panels = now.state.panels();
        let is_able = |(keeper, voice): &(&Keeper, &Voice)| {
            voice.word.saved.is_some()
                && voice.left().is_none()
                && !now.state.has_revoked_keeper(keeper)
                && self.voices[self.holder(keeper, &panels, now)].first <= voice.last
        };
        self.present().filter(is_able).map(|(keeper, _)| keeper.clone()).collect()
    }

    pub fn wanted(&self, now: &Applied) -> Panel {
        let (mut wanted, panels) = (self.able(now), now.state.panels());
        for seat in panels.all.iter().flatten() {
            let holder = self.holder(seat, &panels, now);
            let silent_since = self.voices.get(holder).map(|it| it.last).max(self.since);
            if silent_since.is_none_or(|since| since.elapsed() < DROPPED_AFTER)
                && !now.state.has_revoked_keeper(holder)
            {
                wanted.insert(holder.clone());
            }
        }
        self.without_those_that_left(wanted)
    }

    /// They go once they are a quarter of it, so that restarts one at a time write no panels.
    fn without_those_that_left(&self, mut panel: Panel) -> Panel {
        let left = |keeper: &Keeper| Some((self.voices.get(keeper)?.left()?, keeper.clone()));
        let mut gone = Vec::from_iter(panel.iter().filter_map(left));
        if 4 * gone.len() >= panel.len() {
            gone.sort();
            for (_, keeper) in gone.iter().take(panel.len().saturating_sub(FEWEST_SEATS)) {
                panel.remove(keeper);
            }
        }
        panel
    }
}
