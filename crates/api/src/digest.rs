//! Cutting proteins into the sequences that a look-up asks for.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Trypsin cuts after each K and R. No lab is asked, and no budget is used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DigestRequest {
    /// The text of a FASTA file.
    #[schema(example = ">P1\nMKWVTFISLLLLFSSAYSR\n")]
    pub fasta: String,
    /// The text of another, such as the host's proteins. The peptides that it has too are marked.
    #[serde(default)]
    pub background: Option<String>,
    /// Also give the peptides of which trypsin made only one end.
    #[serde(default)]
    pub semi_tryptic: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Digest {
    /// In the order of the file.
    pub proteins: Vec<DigestedProtein>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DigestedProtein {
    /// The first word of its header.
    pub accession: String,
    pub description: String,
    /// In residues.
    pub length: usize,
    /// In order of start and end.
    pub peptides: Vec<DigestedPeptide>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DigestedPeptide {
    pub sequence: String,
    /// Its first residue in the protein, from 1.
    pub start: usize,
    /// Its last.
    pub end: usize,
    /// The first protein of the background that has these residues anywhere, with I and L alike.
    /// Such a peptide is no evidence of this protein.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub background: Option<String>,
}

impl Digest {
    /// Each sequence once, in order.
    pub fn sequences(&self) -> Vec<String> {
        let peptides = self.proteins.iter().flat_map(|protein| &protein.peptides);
        let distinct = std::collections::BTreeSet::from_iter(peptides.map(|it| &it.sequence));
        distinct.into_iter().cloned().collect()
    }
}
