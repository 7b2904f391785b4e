//! What nodes and replicas tell each other about the tree.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spectra::LabId;

use crate::OwnAddresses;

/// A node below an aggregator: its lab, if it has one, and its name.
pub type Child = (Option<LabId>, String);

/// What an aggregator says of itself. Its name is that on its certificate.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// A host such as `0.0.0.0` stands for the one that the call comes from.
    pub address: String,
    /// Without one, it shares a region with those that list it or that it lists.
    pub region: Option<String>,
    /// The names of those that its file lists.
    pub listed_parents: Vec<String>,
    pub is_top_tier: bool,
    pub takes_labs: bool,
    pub is_draining: bool,
    /// It needs a parent and has none.
    pub is_cut_off: bool,
    /// Those that are linked to it and not stalled.
    pub children: Vec<Child>,
    /// The labs whose first or second choice it is.
    pub load: u32,
    /// The labs that it still speaks for, though it has long had no link to them.
    pub labs_gone: Vec<LabId>,
}

/// A replica's reply to a registration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orders {
    /// The administrator has just asked it to begin draining, or to end that.
    pub drain: Option<bool>,
    /// Those of `labs_gone` that another leaf hears.
    pub labs_elsewhere: Vec<LabId>,
}

/// How far the draining of an aggregator has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainState {
    pub name: String,
    pub is_draining: bool,
    /// The nodes that are still linked to it from below.
    pub children: Vec<String>,
}

/// An aggregator, as other nodes know it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Station {
    pub name: String,
    pub address: String,
    pub region: String,
    pub is_top_tier: bool,
    pub takes_labs: bool,
    pub is_draining: bool,
}

/// The replicas and the aggregators that one replica hears from now.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chart {
    pub replicas: OwnAddresses,
    pub stations: Vec<Station>,
}

/// A node's part of a check-in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeQuery {
    /// That of the chart that it had last.
    pub digest: u64,
    /// A lab's two leaves, if it would give one up for a leaf that has fewer labs.
    pub leaves: Vec<String>,
    /// It doubts that a parent hears it, and so wants the reply soon.
    pub is_in_doubt: bool,
}

/// The replica's part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeNews {
    pub digest: u64,
    /// Unless the node has it.
    pub chart: Option<Arc<Chart>>,
    /// The aggregators that hear the node. Nothing from a replica that cannot know yet.
    pub heard_by: Option<Vec<String>>,
    /// The two leaves that the lab had better use.
    pub better_leaves: Option<Vec<String>>,
}
