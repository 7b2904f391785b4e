//! Network faults between named nodes, switched on a running mesh through a file.

use std::io::ErrorKind;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::file::replace_file;
use crate::{NetError, Result};

/// The faults in force. In a list of nodes, `*` stands for every node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Faults {
    pub cuts: Vec<Cut>,
    pub resets: Vec<Reset>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub slow_links: Vec<SlowLink>,
}

/// Nothing gets from `from` to `to`, and nobody is told. As with TCP, what was sent meanwhile
/// arrives when the cut ends, if the connection is still open. Two cuts make a black hole.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cut {
    pub from: Vec<String>,
    pub to: Vec<String>,
}

/// Breaks the open connections of these nodes, once, when it first appears in the file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reset {
    /// Tells one reset of the same nodes from the next.
    pub number: u32,
    pub nodes: Vec<String>,
}

/// Each connection of these nodes carries at most this much in each direction. Nothing is lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlowLink {
    pub nodes: Vec<String>,
    pub mbit_per_s: f64,
}

impl Faults {
    /// No file means no faults.
    pub fn load(path: &Path) -> Result<Self> {
        match std::fs::read_to_string(path) {
            Ok(text) => toml::from_str(&text).map_err(|error| NetError::file(path, error)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            Err(error) => Err(NetError::file(path, error)),
        }
    }

    /// Nodes that watch `path` follow it within 50 ms.
    pub fn save(&self, path: &Path) -> Result<()> {
        replace_file(path, &toml::to_string(self).expect("faults are plain data"), 0o644)
    }

    pub fn cuts(&self, from: &str, to: &str) -> bool {
        self.cuts.iter().any(|cut| includes(&cut.from, from) && includes(&cut.to, to))
    }

    /// A handshake needs both directions.
    pub fn separates(&self, one: &str, other: &str) -> bool {
        self.cuts(one, other) || self.cuts(other, one)
    }

    /// The rate of the slowest link between two nodes, if one is slowed.
    pub(crate) fn slowest_link(&self, one: &str, other: &str) -> Option<f64> {
        let concerns =
            |link: &&SlowLink| includes(&link.nodes, one) || includes(&link.nodes, other);
        self.slow_links.iter().filter(concerns).map(|link| link.mbit_per_s).reduce(f64::min)
    }

    pub(crate) fn resets_since(&self, earlier: &Self, one: &str, other: &str) -> bool {
        let mut new = self.resets.iter().filter(|reset| !earlier.resets.contains(reset));
        new.any(|reset| includes(&reset.nodes, one) || includes(&reset.nodes, other))
    }
}

fn includes(nodes: &[String], name: &str) -> bool {
    nodes.iter().any(|node| node == name || node == "*")
}
