//! What an identification was asked to do.

use std::collections::BTreeMap;
use std::io;
use std::path::{self, Path, PathBuf};

use api::{Problem, SearchRequest};
use serde_json::{Value, json};
use spectra::{FragmentTolerance, PrecursorTolerance, SearchOptions};

#[derive(Clone, Debug)]
pub struct Settings {
    pub files: Vec<PathBuf>,
    pub fasta: Option<PathBuf>,
    pub background: Option<PathBuf>,
    /// The labs may be sent the FASTA file's peptides, to learn which of them they hold.
    pub looks_up_proteins: bool,
    pub fdr: f64,
    /// A request without spectra, and what it resolves to.
    pub request: SearchRequest,
    pub options: SearchOptions,
    /// Where those of the files are that a merged run has named from another folder.
    pub(super) locations: BTreeMap<PathBuf, PathBuf>,
}

impl Settings {
    /// The fields of [`Settings::to_json`] that are not options of a search.
    pub const OWN_FIELDS: [&str; 6] =
        ["files", "fasta", "background", "fdr", "confident_margin", "version"];

    /// Without proteins. `request` has no spectra.
    pub fn new(
        files: Vec<PathBuf>,
        mut request: SearchRequest,
        fdr: f64,
    ) -> Result<Settings, Problem> {
        if !(fdr > 0.0 && fdr < 1.0) {
            return Err(Problem::bad_request("--fdr must lie between 0 and 1; 0.01 is 1%"));
        }
        let (options, locations) = (identify::search_options(&mut request)?, BTreeMap::new());
        Ok(Settings {
            files,
            fasta: None,
            background: None,
            looks_up_proteins: false,
            fdr,
            request,
            options,
            locations,
        })
    }

    /// The absolute path of one of the files.
    pub(super) fn location_of(&self, file: &Path) -> io::Result<PathBuf> {
        path::absolute(self.locations.get(file).map_or(file, |it| it))
    }

    /// All that bears on the result, defaults included.
    pub fn to_json(&self) -> serde_json::Map<String, Value> {
        let mut all = json!(SearchRequest { context: None, ..self.request.clone() });
        match self.options.precursor {
            PrecursorTolerance::Ppm(ppm) => all["precursor_ppm"] = ppm.into(),
            PrecursorTolerance::Da(da) => all["precursor_da"] = da.into(),
        }
        match self.options.fragment {
            FragmentTolerance::Ppm(ppm) => all["fragment_ppm"] = ppm.into(),
            FragmentTolerance::Da(da) => all["fragment_da"] = da.into(),
        }
        all["k"] = self.options.k.into();
        all["files"] = self.files.iter().map(|file| file.to_string_lossy()).collect();
        all["fasta"] = self.fasta.as_ref().map(|file| file.to_string_lossy()).into();
        if let Some(background) = &self.background {
            all["background"] = background.to_string_lossy().into();
        }
        all["fdr"] = self.fdr.into();
        all["confident_margin"] = identify::CONFIDENT_MARGIN.into();
        all["version"] = env!("CARGO_PKG_VERSION").into();
        let mut all = all.as_object().cloned().unwrap_or_default();
        all.remove("spectra");
        all
    }
}
