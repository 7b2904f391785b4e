//! What the leader has heard from the keepers: who speaks for which seat, and who should have one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crate::keepers::{Awaited, Keeper, Panel, Panels, Standing, TIME_TO_LEAVE, Word};
use crate::storage::Applied;

/// A keeper speaks every 2 s.
const PRESENT_FOR: Duration = Duration::from_secs(5);
/// So long must a leader have heard others, and not this keeper. No safety rests on it.
const DROPPED_AFTER: Duration = Duration::from_secs(3600);
/// The absent leave so many seats, or a mesh that is shut down would depend on its last node alone.
const FEWEST_SEATS: usize = 6;

#[derive(Clone, Default)]
pub struct Heard {
    /// By key, so only the authority can make it grow.
    voices: BTreeMap<Keeper, Voice>,
    /// Since when words have come without a pause, as they do only at a leader.
    since: Option<Instant>,
    latest: Option<Instant>,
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
        if self.latest.replace(now).is_none_or(|before| now - before >= PRESENT_FOR) {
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

    fn last_heard(&self, keeper: &Keeper) -> Option<Instant> {
        self.voices.get(keeper).map(|voice| voice.last)
    }

    /// The other valid keys of this one's name and role that may be the same node, certified again.
    fn successors<'a>(
        &'a self,
        keeper: &'a Keeper,
        now: &'a Applied,
    ) -> impl Iterator<Item = (&'a Keeper, &'a Voice)> {
        self.voices.range(keeper.namesakes()).filter(move |(key, _)| {
            *key != keeper
                && key.is_gateway == keeper.is_gateway
                && !now.state.has_revoked_keeper(key)
                && !now.state.have_sat_together(key, keeper)
        })
    }

    /// Whether a new key has spoken, and a namesake has since neither spoken nor been missed. A panel
    /// that was made now could seat a node twice.
    pub fn is_a_succession_in_doubt(&self, now: &Applied) -> bool {
        let is_in_doubt = |seat: &Keeper| {
            !self.is_absent(seat)
                && self.successors(seat, now).any(|(_, it)| Some(it.first) > self.last_heard(seat))
        };
        now.state.panels().all.iter().flatten().any(is_in_doubt)
    }

    /// The panels in force, with each seat given to the key that speaks for it. That is a successor
    /// if one has spoken since. It takes the seat that has been silent longest, and never two.
    pub fn panels(&self, now: &Applied) -> Panels {
        let as_held = |panel: &Panel| {
            let (mut seats, mut holders) = (Vec::from_iter(panel), Panel::new());
            seats.sort_by_key(|seat| self.last_heard(seat));
            for seat in seats {
                let own = self.last_heard(seat).filter(|_| !now.state.has_revoked_keeper(seat));
                let heir = (self.successors(seat, now))
                    .filter(|(key, voice)| Some(voice.last) > own && !holders.contains(key))
                    .max_by_key(|(_, voice)| voice.last);
                holders.insert(heir.map_or(seat, |(key, _)| key).clone());
            }
            holders
        };
        let Panels { number, all } = now.state.panels();
        Panels { number, all: all.iter().map(as_held).collect() }
    }

    /// `judge` is given the keeper's word in the present era, if there is one.
    pub fn standing(
        &self,
        keeper: &Keeper,
        now: &Applied,
        judge: impl Fn(&Word) -> Standing,
    ) -> Standing {
        match self.voices.get(keeper).filter(|it| it.word.era == now.state.cursor().era) {
            _ if now.state.has_revoked_keeper(keeper) => Standing::Spent,
            Some(voice) => judge(&voice.word),
            None => Standing::Awaited,
        }
    }

    fn saving(&self, keeper: &Keeper, revision: u64, now: &Applied) -> Standing {
        let needed = now.state.last_record_by(revision);
        self.standing(keeper, now, |word| match word.saved {
            Some(saved) if saved.era == word.era && saved.revision >= needed => Standing::Counts,
            _ => Standing::Awaited,
        })
    }

    pub fn silent_gateways(&self, revision: u64, so_long: Duration, now: &Applied) -> Awaited {
        let is_silent = |keeper: &Keeper| {
            keeper.is_gateway
                && self.saving(keeper, revision, now) == Standing::Awaited
                && self.last_heard(keeper).is_none_or(|last| last.elapsed() > so_long)
        };
        let unseated = self.ever_known(now).filter(|it| self.left(it).is_none()).cloned();
        let known = self.panels(now).all.into_iter().flatten().chain(unseated);
        known.filter(is_silent).map(|it| it.name).collect()
    }

    /// A keeper counts until it is revoked or has a successor, since silence may have cost it its seat.
    fn ever_known<'a>(&'a self, now: &'a Applied) -> impl Iterator<Item = &'a Keeper> {
        let known = BTreeSet::from_iter(now.state.ever_seated().chain(self.voices.keys()));
        known.into_iter().filter(move |keeper| {
            let last = self.last_heard(keeper);
            self.successors(keeper, now).all(|(_, next)| Some(next.last) < last)
        })
    }

    /// Each of the `named` that has never been heard counts too, unless its name is revoked.
    pub fn gateways_lacking(&self, mut named: Awaited, now: &Applied) -> Awaited {
        // A node of 0.5.0 takes the peers in its handover's list for gateways.
        named.retain(|name| !name.contains('/'));
        named.retain(|name| {
            now.state.ever_seated().chain(self.voices.keys()).all(|it| it.name != *name)
                && !now.state.has_revoked_name(name)
        });
        let is_lacking = |keeper: &&Keeper| {
            keeper.is_gateway && self.saving(keeper, now.state.revision(), now) == Standing::Awaited
        };
        self.ever_known(now).filter(is_lacking).map(|it| it.name.clone()).chain(named).collect()
    }

    pub fn awaited_to_save(&self, revision: u64, now: &Applied) -> Awaited {
        let panels = self.panels(now);
        if panels.all.is_empty() {
            // The first panel is on its way, unless the mesh has no keepers.
            return self.present().map(|(keeper, _)| keeper.name.clone()).collect();
        }
        panels.awaited_to_save(|keeper| self.saving(keeper, revision, now))
    }

    /// Those that run. Two keys of one name are two nodes if they speak by turns.
    fn at_work<'a>(&'a self, now: &'a Applied) -> impl Iterator<Item = (&'a Keeper, &'a Voice)> {
        self.present().filter(move |(keeper, voice)| {
            voice.left().is_none()
                && !now.state.has_revoked_keeper(keeper)
                && self.successors(keeper, now).all(|(_, next)| next.first <= voice.last)
        })
    }

    /// Those that run and can save.
    pub fn able(&self, now: &Applied) -> Panel {
        let able = self.at_work(now).filter(|(_, voice)| voice.word.saved.is_some());
        able.map(|(keeper, _)| keeper.clone()).collect()
    }

    pub fn wanted(&self, now: &Applied) -> Panel {
        let (able, panels) = (self.able(now), self.panels(now));
        if panels.all.is_empty() && !able.is_empty() {
            // Or the whole mesh would rest on the one whose disk was quickest.
            return self.at_work(now).map(|(keeper, _)| keeper.clone()).collect();
        }
        let has_made_way = |keeper: &Keeper| {
            self.left(keeper).is_some()
                && able.range(keeper.namesakes()).any(|it| it.is_gateway == keeper.is_gateway)
        };
        let stays = |keeper: &Keeper| {
            self.silence_of(keeper) < DROPPED_AFTER
                && !now.state.has_revoked_keeper(keeper)
                && !has_made_way(keeper)
        };
        let seated = panels.all.into_iter().flatten().filter(stays);
        self.without_the_absent(seated.chain(able.iter().cloned()).collect())
    }

    /// How long this leader has heard others, and not this keeper.
    fn silence_of(&self, keeper: &Keeper) -> Duration {
        let ends = self.latest.zip(self.last_heard(keeper).max(self.since));
        ends.map_or(Duration::ZERO, |(latest, since)| latest - since)
    }

    fn left(&self, keeper: &Keeper) -> Option<Instant> {
        self.voices.get(keeper).and_then(Voice::left)
    }

    /// A new leader has been told of no stops, so silence counts as well.
    fn is_absent(&self, keeper: &Keeper) -> bool {
        self.left(keeper).is_some() || self.silence_of(keeper) >= PRESENT_FOR
    }

    /// They stay only while over three quarters of it are known to run, so that restarts one at a time
    /// write no panels. A new leader knows that of none at first, since any may have stopped before.
    fn without_the_absent(&self, mut panel: Panel) -> Panel {
        let mut gone = Vec::from_iter(panel.iter().filter(|it| self.is_absent(it)).cloned());
        let runs = |it: &&Keeper| !self.is_absent(it) && self.last_heard(it) >= self.since;
        if 4 * panel.iter().filter(runs).count() <= 3 * panel.len() {
            gone.sort_by_key(|it| self.left(it).or(self.last_heard(it)));
            for keeper in gone.iter().take(panel.len().saturating_sub(FEWEST_SEATS)) {
                panel.remove(keeper);
            }
        }
        panel
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stop_keeps_its_seat_only_if_the_leader_has_heard_most_others() {
        let keeper = |serial: u64| Keeper {
            name: serial.to_string(),
            serial,
            generation: 0,
            is_gateway: true,
        };
        let panel = Panel::from_iter((0..14).map(keeper));
        let dropped = |heard_so_far: u64, has_one_left: bool| {
            let mut heard = Heard::default();
            (0..heard_so_far).for_each(|it| heard.note(keeper(it), Word::default()));
            if has_one_left {
                heard.note_leaving(&keeper(0));
            }
            Vec::from_iter(&panel - &heard.without_the_absent(panel.clone()))
        };
        assert_eq!(dropped(12, true), []);
        assert_eq!(dropped(11, true), [keeper(0)], "the other three may have stopped earlier");
        assert_eq!(dropped(1, false), [], "an election alone changes nothing");
    }
}
