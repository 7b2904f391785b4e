//! What one replica knows of the aggregators. It has no sockets and no clock, and is never saved.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use spectra::LabId;

use super::{Chart, Child, DrainState, Orders, Registration, Station, TreeNews, TreeQuery};
use crate::OwnAddresses;

/// Three registrations in a row have not come.
const SILENT_AFTER: Duration = Duration::from_millis(3500);
/// So long after a leaf's return its own labs are back, and its load means something.
const LOAD_SETTLES: Duration = Duration::from_secs(10);
/// The administrator's command repeats its order until it is obeyed.
const ORDER_LASTS: Duration = Duration::from_secs(2);
/// A longer gap between two reviews means that this replica did not run.
const OWN_PAUSE: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(crate) struct Registry {
    /// By the name on the certificate.
    entries: BTreeMap<String, Entry>,
    /// When each aggregator last said that it hears the child.
    heard: BTreeMap<Child, BTreeMap<String, Instant>>,
    drain_orders: BTreeMap<String, (bool, Instant)>,
    chart: Arc<Chart>,
    digest: u64,
    /// Since when this replica has run without a pause, and when it last did.
    running: Option<(Instant, Instant)>,
}

struct Entry {
    said: Registration,
    /// As of the latest review.
    region: String,
    at: Instant,
    /// Since when it has been open to labs.
    open_since: Instant,
}

impl Registration {
    fn is_open(&self) -> bool {
        self.takes_labs && !self.is_draining && !self.is_cut_off
    }
}

/// Fills in the host of an aggregator that listens on all addresses, and has called `from` there.
/// One on the replica's own machine is reached as the replica is.
pub(crate) fn with_host(address: &str, from: IpAddr, replica: Option<&str>) -> String {
    let own_host = replica.and_then(|own| Some(own.rsplit_once(':')?.0));
    match (address.parse::<SocketAddr>(), own_host) {
        (Ok(all), Some(host)) if all.ip().is_unspecified() && from.is_loopback() => {
            format!("{host}:{}", all.port())
        }
        (Ok(all), _) if all.ip().is_unspecified() => SocketAddr::new(from, all.port()).to_string(),
        _ => address.to_owned(),
    }
}

impl Registry {
    pub fn register(&mut self, name: &str, said: Registration, now: Instant) -> Orders {
        for child in said.children.iter().filter(|_| !said.is_cut_off) {
            self.heard.entry(child.clone()).or_default().insert(name.to_owned(), now);
        }
        let is_heard = |lab: &LabId| {
            let next = self.heard.range((Some(*lab), String::new())..).next();
            next.is_some_and(|((of, _), _)| *of == Some(*lab))
        };
        let labs_elsewhere = said.labs_gone.iter().copied().filter(is_heard).collect();
        let (region, open_since) = match self.entries.remove(name) {
            Some(old) if old.said.is_open() => (old.region, old.open_since),
            old => (old.map(|old| old.region).unwrap_or_default(), now),
        };
        self.entries.insert(name.to_owned(), Entry { said, region, at: now, open_since });
        Orders { drain: self.drain_orders.get(name).map(|(drain, _)| *drain), labs_elsewhere }
    }

    /// Forgets what has not been said again, and draws the chart. Call it a few times a second.
    pub fn review(&mut self, replicas: OwnAddresses, now: Instant) {
        let unbroken = self.running.filter(|(_, last)| now - *last < OWN_PAUSE);
        self.running = Some((unbroken.map_or(now, |(since, _)| since), now));
        if self.has_heard_everybody(now) {
            self.entries.retain(|_, entry| now - entry.at < SILENT_AFTER);
        }
        self.heard.retain(|_, parents| {
            parents.retain(|_, at| now - *at < SILENT_AFTER);
            !parents.is_empty()
        });
        self.drain_orders.retain(|_, (_, at)| now - *at < ORDER_LASTS);

        let regions = self.regions();
        self.entries.values_mut().zip(regions).for_each(|(entry, region)| entry.region = region);
        let serving = self.entries.iter().filter(|(_, entry)| !entry.said.is_cut_off);
        let stations = serving.map(|(name, Entry { said, region, .. })| Station {
            name: name.clone(),
            address: said.address.clone(),
            region: region.clone(),
            is_top_tier: said.is_top_tier,
            takes_labs: said.takes_labs,
            is_draining: said.is_draining,
        });
        let chart = Chart { replicas, stations: stations.collect() };
        if chart != *self.chart {
            let hash = blake3::hash(&postcard::to_stdvec(&chart).expect("a chart is plain data"));
            self.digest = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is longer"));
            self.chart = Arc::new(chart);
        }
    }

    /// That of each entry, in their order. Where files name no region, it is called after the first
    /// regional that its leaves list.
    fn regions(&self) -> Vec<String> {
        let named = |name: &String| self.entries.get(name)?.said.region.as_ref();
        let own = Vec::from_iter(self.entries.values().map(|Entry { said, .. }| {
            let parents = said.listed_parents.iter();
            let of_parents = || parents.clone().filter_map(named).min().or(parents.clone().min());
            said.region.as_ref().or_else(of_parents)
        }));
        let mut of_leaves = BTreeMap::<&String, &String>::new();
        for (leaf, region) in self.entries.values().zip(&own) {
            for (parent, region) in leaf.said.listed_parents.iter().zip(region.iter().cycle()) {
                let least = of_leaves.entry(parent).or_insert(region);
                *least = (*least).min(region);
            }
        }
        let each = self.entries.keys().zip(own);
        each.map(|(name, own)| own.or(of_leaves.get(name).copied()).unwrap_or(name).clone())
            .collect()
    }

    fn has_heard_everybody(&self, now: Instant) -> bool {
        self.running
            .is_some_and(|(since, last)| last - since >= SILENT_AFTER && now - last < OWN_PAUSE)
    }

    pub fn chart(&self) -> Arc<Chart> {
        self.chart.clone()
    }

    pub fn news(&self, node: &Child, query: &TreeQuery, now: Instant) -> TreeNews {
        let parents = self.heard.get(node).into_iter().flat_map(BTreeMap::keys);
        let is_sure = self.has_heard_everybody(now);
        TreeNews {
            digest: self.digest,
            chart: (query.digest != self.digest).then(|| self.chart()),
            heard_by: is_sure.then(|| parents.cloned().collect()),
            better_leaves: self.better_leaves(&query.leaves, now).filter(|_| is_sure),
        }
    }

    /// Swaps one of a lab's leaves for a much emptier one of the same region. All labs ask, and at
    /// different replicas, before any load has changed. So only half the surplus is sent, by lot.
    fn better_leaves(&self, leaves: &[String], now: Instant) -> Option<Vec<String>> {
        let own = leaves.iter().filter_map(|name| self.entries.get_key_value(name));
        let (fullest, from) = own.max_by_key(|(_, entry)| entry.said.load)?;
        let open = self.entries.iter().filter(|(_, it)| {
            it.region == from.region && it.said.is_open() && now - it.open_since >= LOAD_SETTLES
        });
        let loads = Vec::from_iter(open.map(|(name, it)| (name, f64::from(it.said.load))));
        let mean = loads.iter().map(|(_, load)| load).sum::<f64>() / loads.len().max(1) as f64;
        let most = f64::from(from.said.load);
        let is_emptier = |(name, load): &(&String, f64)| {
            !leaves.contains(name) && *load < mean && most - load > (mean / 4.0).max(2.0)
        };
        let emptier = Vec::from_iter(loads.into_iter().filter(is_emptier));
        let (to, _) = *emptier.choose(&mut rand::rng())?;
        let swap = |name: &String| if name == fullest { to.clone() } else { name.clone() };
        (rand::random::<f64>() < (most - mean) / most / 2.0)
            .then(|| leaves.iter().map(swap).collect())
    }

    /// Has the aggregator of this name, or else all those of this region, begin or end draining.
    pub fn drain(
        &mut self,
        what: &str,
        is_region: bool,
        drain: bool,
        now: Instant,
    ) -> Vec<DrainState> {
        let mut states = Vec::new();
        for (name, Entry { said, region, .. }) in &self.entries {
            if what == if is_region { region } else { name } {
                self.drain_orders.insert(name.clone(), (drain, now));
                let children = said.children.iter().map(|(_, name)| name.clone()).collect();
                states.push(DrainState {
                    name: name.clone(),
                    is_draining: said.is_draining,
                    children,
                });
            }
        }
        states
    }
}
