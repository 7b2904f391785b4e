//! Which of its candidates a node dials now. It has no sockets and no clock.
//!
//! A node goes down its ranking until it has enough links, and never stops dialling the better ones.
//! It lets a link go only when the directory confirms that enough better ones work.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::liveness::Hearsay;
use super::ranking::{Candidate, Class};

/// An aggregator has so long to answer, or to restart, before another is dialled as well.
const PATIENCE: Duration = Duration::from_secs(3);
/// Many nodes may be starting at once.
const PATIENCE_AT_THE_START: Duration = Duration::from_secs(6);
/// A node that has no link by then also dials those that worked before it restarted.
const PATIENCE_WITHOUT_A_LINK: Duration = Duration::from_millis(500);
/// The directory's word may be over a second old, so it must say twice that a link is not heard.
const DOUBT_LASTS: Duration = Duration::from_millis(2500);
/// Then the connection is replaced, since it may work in one direction only.
const UNHEARD_TOO_LONG: Duration = Duration::from_secs(30);
/// A link that is no longer needed stays for the requests that are on their way.
const LINGER: Duration = Duration::from_secs(3);
pub(super) const WANTED_ABROAD: usize = 2;
/// If so many aggregators do not hear a node, the fault is its own, and more links only add to its load.
const MOST_UNHEARD: usize = 4;

pub(super) struct Plan {
    /// By the candidate's key.
    pub links: BTreeMap<String, Link>,
    /// When a link was last given up for dead.
    pub last_replaced: Option<Instant>,
    started: Instant,
    /// Until then, a link at home may come up without help.
    stays_home_until: Instant,
    /// The keys of the links that worked before the start, until it has fallen back on them.
    earlier: Vec<String>,
}

pub(super) struct Link {
    pub candidate: Candidate,
    /// How many better links work. Those in two regions abroad are equals.
    pub cost: u8,
    pub hearsay: Hearsay,
    /// Since when, and what the directory says.
    up: Option<(Instant, Word)>,
    hopeful_until: Instant,
    spare_since: Option<Instant>,
}

/// Whether the aggregator hears the node. A connection stays open when a process is frozen.
#[derive(Clone, Copy, PartialEq)]
enum Word {
    None,
    Heard,
    Doubted(Instant),
    Unheard(Instant),
}

impl Link {
    fn word(&self) -> Option<Word> {
        self.up.map(|(_, word)| word)
    }

    fn works(&self) -> bool {
        !matches!(self.word(), None | Some(Word::Unheard(_)))
    }
}

impl Plan {
    pub fn new(earlier: Vec<String>, now: Instant) -> Plan {
        Plan {
            earlier,
            links: BTreeMap::new(),
            last_replaced: None,
            started: now,
            stays_home_until: now + PATIENCE_AT_THE_START,
        }
    }

    pub fn is_up(&self, key: &str) -> bool {
        self.links.get(key).is_some_and(|link| link.up.is_some())
    }

    pub fn set_up(&mut self, key: &str, is_up: bool, now: Instant) {
        let Some(link) = self.links.get_mut(key) else { return };
        // One that is turned away again and again earns no patience.
        if link.works() && link.up.is_some_and(|(since, _)| now - since >= PATIENCE) {
            link.hopeful_until = now + PATIENCE;
            if link.candidate.class == Class::Home {
                self.stays_home_until = link.hopeful_until;
            }
        }
        link.up = is_up.then_some((now, Word::None));
    }

    /// Takes the directory's word on who hears the node, and says whether that is news.
    pub fn hear(&mut self, heard_by: &[String], now: Instant) -> bool {
        let mut is_news = false;
        for Link { candidate, up, hearsay, .. } in self.links.values_mut() {
            let (Some((_, word)), Some(station)) = (up, &candidate.station) else { continue };
            let next = match *word {
                _ if heard_by.contains(&station.name) => Word::Heard,
                Word::None | Word::Heard => Word::Doubted(now),
                Word::Doubted(since) if now - since >= DOUBT_LASTS => Word::Unheard(now),
                same => same,
            };
            *hearsay = match next {
                Word::Heard => Hearsay { heard_at: Some(now), unheard_at: None },
                _ => Hearsay { unheard_at: Some(now), ..*hearsay },
            };
            is_news |= std::mem::replace(word, next) != next;
        }
        let before = self.links.len();
        self.links.retain(|_, link| match link.word() {
            Some(Word::Unheard(since)) => {
                link.candidate.is_silent || now - since < UNHEARD_TOO_LONG
            }
            _ => true,
        });
        is_news || self.links.len() < before
    }

    /// Notes the links that are known to work, if there are any, and says whether that is news.
    pub fn note_heard(&self, keys: &mut Vec<String>) -> bool {
        let heard = self.links.iter().filter(|(_, link)| link.word() == Some(Word::Heard));
        let heard = Vec::from_iter(heard.map(|(key, _)| key.clone()));
        !heard.is_empty() && std::mem::replace(keys, heard) != *keys
    }

    pub fn is_in_doubt(&self) -> bool {
        self.links.values().any(|link| matches!(link.word(), Some(Word::Doubted(_))))
    }

    /// The names of the best two, if both are at home and known to work.
    pub fn settled_pair(&self) -> Option<Vec<String>> {
        let name = |cost| {
            let is_it = |it: &&Link| it.cost == cost && it.word() == Some(Word::Heard);
            let link =
                self.links.values().find(is_it).filter(|it| it.candidate.class == Class::Home)?;
            Some(link.candidate.station.as_ref()?.name.clone())
        };
        [0, 1].into_iter().map(name).collect()
    }

    fn of(&self, class: Class) -> impl Iterator<Item = &Link> {
        self.links.values().filter(move |link| link.candidate.class == class)
    }

    fn is_stranded(&self, ranked: &[Candidate], now: Instant) -> bool {
        let mut home = ranked.iter().filter(|it| it.class == Class::Home).peekable();
        (home.peek().is_none() || now >= self.stays_home_until)
            && !home.any(|it| self.links.get(&it.key).is_some_and(Link::works))
    }

    /// Whether the next review would dial the first aggregator of another region.
    pub fn is_about_to_leave(&self, ranked: &[Candidate], now: Instant) -> bool {
        self.is_stranded(ranked, now) && self.of(Class::Abroad).next().is_none()
    }

    /// Adds and drops links, and says when to call it again if nothing happens.
    pub fn review(&mut self, ranked: &[Candidate], wanted: usize, now: Instant) -> Option<Instant> {
        let mut old = std::mem::take(&mut self.links);
        for candidate in ranked {
            let link =
                old.remove(&candidate.key).map(|it| Link { candidate: candidate.clone(), ..it });
            self.links.extend(link.map(|link| (candidate.key.clone(), link)));
        }

        if now >= self.started + PATIENCE_WITHOUT_A_LINK {
            let earlier = std::mem::take(&mut self.earlier);
            if !self.links.values().any(Link::works) {
                ranked
                    .iter()
                    .filter(|it| earlier.contains(&it.key))
                    .for_each(|it| self.add(it, now));
            }
        }
        let is_stranded = self.is_stranded(ranked, now);
        let class = |class| ranked.iter().filter(move |it| it.class == class);
        let mut heard = self.fill(class(Class::Home), wanted, true, now);
        let unless_heard = |heard, wanted| if heard == 0 { wanted } else { 0 };
        heard +=
            self.fill(class(Class::Abroad), unless_heard(heard, WANTED_ABROAD), is_stranded, now);
        let is_alone = is_stranded && !self.of(Class::Abroad).any(Link::works);
        self.fill(class(Class::Draining), unless_heard(heard, WANTED_ABROAD), is_alone, now);

        self.links.retain(|_, link| {
            link.spare_since.is_none_or(|at| link.up.is_some() && now < at + LINGER)
        });
        let mut better = Vec::new();
        for candidate in ranked {
            if let Some(link) = self.links.get_mut(&candidate.key) {
                let rivals = better.iter().filter(|&&other| !candidate.is_apart_from(other));
                link.cost = rivals.count().try_into().unwrap_or(u8::MAX);
                better.extend(link.works().then_some(candidate));
            }
        }
        let times =
            self.links.values().map(|it| it.spare_since.map_or(it.hopeful_until, |at| at + LINGER));
        times
            .chain([
                self.stays_home_until,
                self.started + PATIENCE,
                self.started + PATIENCE_WITHOUT_A_LINK,
            ])
            .filter(|&time| time > now)
            .min()
    }

    fn add(&mut self, candidate: &Candidate, now: Instant) {
        let hopeful_until = (now + PATIENCE).max(self.started + PATIENCE_AT_THE_START);
        let new = || Link {
            candidate: candidate.clone(),
            cost: 0,
            hearsay: Hearsay::default(),
            up: None,
            hopeful_until,
            spare_since: None,
        };
        self.links.entry(candidate.key.clone()).or_insert_with(new);
    }

    /// Goes down one class. Returns how many of its links are known to work.
    fn fill<'a>(
        &mut self,
        class: impl Iterator<Item = &'a Candidate>,
        wanted: usize,
        may_add: bool,
        now: Instant,
    ) -> usize {
        let (mut hopeful, mut heard, mut unheard, mut awaits_a_name) = (0, 0, 0, false);
        for candidate in class {
            let is_open = candidate.is_listed || !awaits_a_name && unheard < MOST_UNHEARD;
            if may_add && is_open && hopeful < wanted {
                self.add(candidate, now);
            }
            let Some(link) = self.links.get_mut(&candidate.key) else { continue };
            link.spare_since = (heard >= wanted).then(|| link.spare_since.unwrap_or(now));
            hopeful += usize::from(link.works() || link.up.is_none() && now < link.hopeful_until);
            heard += usize::from(link.word() == Some(Word::Heard));
            unheard += usize::from(matches!(link.word(), Some(Word::Unheard(_))));
            // A listed address may turn out to be one of the others, which would then be dialled twice.
            awaits_a_name |=
                candidate.station.is_none() && link.up.is_none() && now < self.started + PATIENCE;
        }
        heard
    }
}
