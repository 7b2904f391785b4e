//! Which aggregators a node may dial, and in which order it wants them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::Station;

/// Marks a region in a list of allowed aggregators. An aggregator names its own region, so that must
/// never pass for the name on a certificate.
pub const REGION_PREFIX: &str = "region:";
/// An aggregator that has been in no chart for so long is gone for good.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Seeker {
    /// Wants two leaves of its region.
    Lab,
    /// Wants every regional of its region.
    Leaf,
    /// Wants every regional.
    Gateway,
    /// A replica or a regional dials no aggregator.
    #[default]
    Nobody,
}

/// What a node's file says about the aggregators that it dials.
#[derive(Clone, Debug, Default)]
pub struct Wishes {
    pub seeker: Seeker,
    /// Addresses, first choice first.
    pub listed: Vec<String>,
    /// By default, those of the listed ones.
    pub region: Option<String>,
    /// If given, the only names and regions that it may dial besides the listed ones.
    pub allowed: Option<Vec<String>>,
    /// A lab that leaves a crowded leaf for an emptier one.
    pub spreads: bool,
}

/// What a node has learnt of the aggregators.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Learnt {
    /// By name.
    pub stations: BTreeMap<String, Station>,
    /// The name on the certificate that was last shown at each listed address.
    pub names: BTreeMap<String, String>,
    /// The leaves to which a lab has moved to even out their load, and what its file listed then.
    pub chosen: Vec<String>,
    pub chosen_in_place_of: Vec<String>,
    /// Since when these have been in no chart.
    #[serde(skip)]
    pub silent: BTreeMap<String, Instant>,
    /// The other regions that answered soonest when the node last needed one, the nearest first.
    pub near: Vec<String>,
    /// The keys of the links that were last known to work.
    pub last_heard: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    Home,
    Abroad,
    Draining,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Candidate {
    /// The address in the node's file, or else the name.
    pub key: String,
    pub is_listed: bool,
    /// Nothing for a listed address that no registered aggregator is known to have.
    pub station: Option<Station>,
    pub class: Class,
    pub is_silent: bool,
}

impl Candidate {
    /// Whether both are abroad, and in different regions.
    pub fn is_apart_from(&self, other: &Candidate) -> bool {
        self.region_abroad().zip(other.region_abroad()).is_some_and(|(one, other)| one != other)
    }

    fn region_abroad(&self) -> Option<&String> {
        self.station.as_ref().filter(|_| self.class == Class::Abroad).map(|it| &it.region)
    }
}

impl Learnt {
    /// One that is missing stays known, since it may only be cut off from that replica.
    pub fn take_chart(&mut self, stations: &[Station], now: Instant) {
        let present = BTreeSet::from_iter(stations.iter().map(|it| &it.name));
        self.silent.retain(|name, _| !present.contains(name));
        for name in self.stations.keys().filter(|name| !present.contains(name)) {
            self.silent.entry(name.clone()).or_insert(now);
        }
        self.stations.extend(stations.iter().map(|it| (it.name.clone(), it.clone())));
    }

    /// Says whether there were any. Listed ones stay, since they say where the node's home is.
    pub fn forget_the_long_silent(&mut self, now: Instant) -> bool {
        let is_gone = |name: &String, since: &mut Instant| {
            now - *since > FORGOTTEN_AFTER && !self.names.values().any(|listed| listed == name)
        };
        let gone = Vec::from_iter(self.silent.extract_if(.., is_gone));
        gone.iter().for_each(|(name, _)| drop(self.stations.remove(name)));
        !gone.is_empty()
    }

    /// Puts these leaves first, if the lab may dial them, and says whether it did.
    pub fn move_to(&mut self, leaves: &[String], wishes: &Wishes) -> bool {
        let usable = Vec::from_iter(
            self.rank(wishes, "", |_| false).into_iter().filter_map(|it| it.station),
        );
        let may_move = leaves.iter().all(|name| usable.iter().any(|it| it.name == *name));
        if may_move {
            (self.chosen, self.chosen_in_place_of) = (leaves.to_vec(), wishes.listed.clone());
        }
        may_move
    }

    pub fn listed_at(&self, address: &str) -> Option<&Station> {
        match self.names.get(address) {
            Some(name) => self.stations.get(name),
            None => self.stations.values().find(|station| station.address == address),
        }
    }

    /// Best first. Where nothing else decides, each `node` has an order of its own, so that nodes spread.
    pub fn rank(
        &self,
        wishes: &Wishes,
        node: &str,
        is_up: impl Fn(&str) -> bool,
    ) -> Vec<Candidate> {
        let listed = Vec::from_iter(wishes.listed.iter().map(|at| (at, self.listed_at(at))));
        let known = || listed.iter().filter_map(|(_, station)| *station);
        let is_home = |region: &String| match &wishes.region {
            Some(own) => own == region,
            None => known().any(|station| station.region == *region),
        };
        let candidate = |key: &String, station: Option<&Station>, is_listed| Candidate {
            key: key.clone(),
            is_listed,
            station: station.cloned(),
            class: match station.filter(|_| wishes.seeker != Seeker::Gateway) {
                Some(station) if station.is_draining => Class::Draining,
                Some(station) if !is_listed && !is_home(&station.region) => Class::Abroad,
                _ => Class::Home,
            },
            is_silent: station.is_some_and(|it| self.silent.contains_key(&it.name)),
        };
        let others = self.stations.values().filter(|station| {
            wishes.may_dial(station) && known().all(|listed| listed.name != station.name)
        });
        let mut all = Vec::from_iter(listed.iter().map(|&(at, it)| candidate(at, it, true)));
        all.extend(others.map(|station| candidate(&station.name, Some(station), false)));

        let lot = |what: &str| *blake3::hash(format!("{node} {what}").as_bytes()).as_bytes();
        let chosen = if self.chosen_in_place_of == wishes.listed && wishes.spreads {
            &self.chosen[..]
        } else {
            &[]
        };
        all.sort_by_cached_key(|it| {
            let is_hopeless = it.is_silent && !it.is_listed && !is_up(&it.key);
            let place =
                it.station.as_ref().and_then(|it| chosen.iter().position(|name| *name == it.name));
            let unlisted = it.station.as_ref().filter(|_| !it.is_listed);
            let nearer = |region| self.near.iter().take_while(|near| *near != region).count();
            let by_lot = unlisted.map(|it| (nearer(&it.region), lot(&it.region), lot(&it.name)));
            (it.class, is_hopeless, place.unwrap_or(usize::MAX), by_lot)
        });
        // A lab takes its second leaf in the second region, so that each gateway has a choice of way.
        let first_in = |place| {
            let region = self.near.get(place)?;
            all.iter().position(|it| {
                it.region_abroad() == Some(region) && (!it.is_silent || is_up(&it.key))
            })
        };
        if let (Seeker::Lab, Some(first), Some(second)) = (wishes.seeker, first_in(0), first_in(1))
            && first < second
        {
            all[first + 1..=second].rotate_right(1);
        }
        all
    }
}

impl Wishes {
    fn may_dial(&self, station: &Station) -> bool {
        let is_of_the_tier = match self.seeker {
            Seeker::Lab => station.takes_labs,
            // One that has labs of its own would drop them for a leaf.
            Seeker::Leaf => station.is_top_tier && !station.takes_labs,
            Seeker::Gateway => station.is_top_tier,
            Seeker::Nobody => false,
        };
        let names_it = |entry: &String| match entry.strip_prefix(REGION_PREFIX) {
            Some(region) => region == station.region,
            None => *entry == station.name,
        };
        is_of_the_tier && self.allowed.as_ref().is_none_or(|all| all.iter().any(names_it))
    }

    /// How many links it keeps in its own region.
    pub(super) fn wanted(&self) -> usize {
        if self.seeker == Seeker::Lab { self.listed.len().max(2) } else { usize::MAX }
    }

    /// Whether the node's operator has chosen this aggregator, or has left the choice to the mesh.
    pub(super) fn has_chosen(&self, candidate: &Candidate) -> bool {
        candidate.is_listed || self.allowed.is_some() || self.listed.is_empty()
    }
}
