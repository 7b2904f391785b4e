//! The files that only some runs write. An earlier run's would pass for a later one's, so they are
//! removed. Other tools use the same names, so ours are known by how they begin.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;

pub(super) struct OptionalFile {
    pub name: &'static str,
    /// The same in every release that writes the file.
    pub beginning: &'static str,
}

pub(super) const MZID: OptionalFile = OptionalFile {
    name: "results.mzid",
    beginning: r#"<?xml version="1.0" encoding="UTF-8"?>
<MzIdentML xmlns="http://psidev.info/psi/pi/mzIdentML/1.2" id="SpectraMesh" version="1.2.0">"#,
};

pub(super) const PROTEINS: OptionalFile = OptionalFile {
    name: "proteins.tsv",
    beginning: "proteins\tdescription\thas_identified_peptide\tbest_peptide_q_value\t",
};

pub(super) const VARIANTS: OptionalFile = OptionalFile {
    name: "variants.tsv",
    beginning: "file\tid\tpeptide\tcharge\tdelta_mass\tsite\texplanation\tconfident\t",
};

impl OptionalFile {
    pub fn remove_if_ours(&self, folder: &Path) -> io::Result<()> {
        let (path, mut beginning) = (folder.join(self.name), Vec::new());
        if path.is_file() {
            File::open(&path)?.take(self.beginning.len() as u64).read_to_end(&mut beginning)?;
        }
        if beginning == self.beginning.as_bytes() { fs::remove_file(path) } else { Ok(()) }
    }
}
