//! The `SpecId` of the PIN files that `spectramesh identify` writes.

use std::fmt;

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};

use super::row::Match;
use super::runs::run_path;
use crate::reference::Reference;

/// Blanks and quotes would split or join cells for some reader.
const IN_TITLE: &AsciiSet = &CONTROLS.add(b' ').add(b'"').add(b'%');
const IN_RUN: &AsciiSet = &IN_TITLE.add(b':');

/// Names one row's spectrum in full, since Percolator's results keep no other column.
///
/// ```
/// let (run, title) = ("run 7".into(), "a.17.17.2".into());
/// let id = spectramesh_formats::PinId { run, file: 1, position: 4, scan: Some(17), decoy: false, title };
/// assert_eq!(id.to_string(), "run%207:file=1:index=4:scan=17:target:a.17.17.2");
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PinId {
    /// The run's name, or its path where the name is not enough.
    pub run: String,
    /// The run's place among the files that were searched together, from 1.
    pub file: usize,
    /// As in [`NamedSpectrum`](crate::NamedSpectrum).
    pub position: u64,
    pub scan: Option<u64>,
    pub decoy: bool,
    pub title: String,
}

impl PinId {
    pub(super) fn parse(text: &str) -> Option<Self> {
        let (run, rest) = text.split_once(":file=")?;
        let (file, rest) = rest.split_once(":index=")?;
        let (position, rest) = rest.split_once(':')?;
        let (scan, rest) = match rest.strip_prefix("scan=") {
            Some(rest) => rest.split_once(':').map(|(scan, rest)| (scan.parse().ok(), rest))?,
            None => (None, rest),
        };
        let (side, title) = rest.split_once(':')?;
        let decode = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
        Some(Self {
            run: decode(run),
            file: file.parse().ok()?,
            position: position.parse().ok()?,
            scan,
            decoy: side == "decoy",
            title: decode(title),
        })
    }

    pub(super) fn as_match(&self) -> Match {
        let certain = [Reference::Title(self.title.clone()), Reference::Position(self.position)];
        let references = certain.into_iter().chain(self.scan.map(Reference::Scan)).collect();
        let spectrum = format!("index={}", self.position);
        Match { run: run_path(&self.run), spectrum, references, ..Match::default() }
    }
}

impl fmt::Display for PinId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let run = utf8_percent_encode(&self.run, IN_RUN);
        write!(out, "{run}:file={}:index={}", self.file, self.position)?;
        if let Some(scan) = self.scan {
            write!(out, ":scan={scan}")?;
        }
        let side = if self.decoy { "decoy" } else { "target" };
        write!(out, ":{side}:{}", utf8_percent_encode(&self.title, IN_TITLE))
    }
}
