//! What people write or send: settings, search requests and files of spectra.

#[path = "../../crates/formats/tests/formats/invariants.rs"]
mod invariants;
#[path = "../../crates/formats/tests/formats/more_samples.rs"]
mod samples;

use std::fs;

use formats::{Composition, Peptide};
use net::wan::{Faults, Profile};
use node::config::NodeConfig;

const RUN: &str =
    "BEGIN IONS\nTITLE=first\nSCANS=8\nPEPMASS=310.65\nCHARGE=2+\n147.11 20\nEND IONS\n";

fn bytes_of(texts: &[&str]) -> Vec<Vec<u8>> {
    texts.iter().map(|text| text.as_bytes().to_vec()).collect()
}

/// Every kind of TOML file.
pub fn settings(bytes: &[u8]) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let path = file.path();
    fs::write(path, bytes).unwrap();
    let _ = NodeConfig::load(path).map(|config| config.check());
    let _ = (admin::Invitation::load(path), Faults::load(path));
    let _ = Profile::named(&path.to_string_lossy());
    let _ = toml::from_slice::<admin::Settings>(bytes);
    lab::fuzzing::policy_file(path);
}

pub fn settings_seeds() -> Vec<Vec<u8>> {
    let profile = toml::to_string(&Profile::global()).unwrap();
    bytes_of(&[
        "data_dir = 'data'\ndirectory = ['a:1']\n[net]\nauthority = 'a'\ncertificate = 'c'\nkey = 'k'\n\
         [role.gateway]\nhttp_listen = 'a:2'\naggregators = ['a:3']\nthreads = 2\n[tuning]\ntick_ms = 4\n",
        "version = 1\nlab = 'a'\nregistrar = 'a:1'\ndirectory = ['a:2']\nleaves = ['a:3']\n\
         [guest]\nauthority = 'a'\ncertificate = 'c'\nkey = 'k'\n",
        "[version]\nchanged_at_ms = 1\nnode = 2\n[policy]\neveryone = 'trusted'\n\
         [policy.groups]\na = 'trusted'\n[policy.researchers]\nb = 'trusted'\n",
        "format = 2\n[decisions]\neveryone = []\ndaily_budget = []\ngroups = {}\nseen = { a = 1 }\n\
         [[decisions.researchers.b]]\nauthor = 'a'\nnumber = 1\nvalue = 'blocked'\n",
        "[[cuts]]\nfrom = ['a']\nto = ['b']\n",
        &profile,
    ])
}

pub fn search_request(bytes: &[u8]) {
    if let Ok(request) = api::parse_search(bytes)
        && let (Ok(options), Ok(queries)) = (request.options(), request.queries())
    {
        crate::index_files::search_sound_index(&options, &search::PackedBatch::new(&queries));
    }
}

pub fn search_request_seeds() -> Vec<Vec<u8>> {
    bytes_of(&[
        r#"{"spectra": [{"id": "a", "precursor_mz": 500.25, "charge": 2, "mz": [200.1, 2.5e2],
        "intensity": [1200.0, 3]}], "k": 10, "distinct": "peptide", "precursor_ppm": 20, "min_score": 0,
        "isotope_errors": [0, 1], "fragment_da": 0.02, "deadline_ms": 9, "labs": ["a"], "as_of": {"a": 1}}"#,
    ])
}

pub fn spectrum_files(bytes: &[u8]) {
    invariants::check_file(bytes);
    invariants::check_identifications(bytes, RUN.as_bytes());
}

/// The first 4 KB of real files make better ones: copy some into the corpus.
pub fn spectrum_file_seeds() -> Vec<Vec<u8>> {
    let library = "Name: PEPK/2\nComment: Parent=235.63\nNum peaks: 1\n147.11\t20\n";
    let pin = "SpecId\tLabel\tScanNr\tXcorr\tPeptide\nrun_8_2_1\t-1\t8\t2.5\tK.PEPK.A\n";
    let mut seeds = bytes_of(&[RUN, library, "scan\tpeptide\n8\tPEPK\n"]);
    seeds.extend(bytes_of(&[pin, samples::MZXML, samples::PEPXML, samples::MZIDENTML]));
    seeds.push(samples::blib(""));
    seeds
}

/// All that a gateway does with a researcher's peptide, or with a lab's.
pub fn peptides(bytes: &[u8]) {
    let text = String::from_utf8_lossy(bytes);
    invariants::check_peptide(&text);
    let _ = (Composition::of(&text), Peptide::parse(&text).map(|peptide| peptide.doubts()));
}

pub fn peptide_seeds() -> Vec<Vec<u8>> {
    bytes_of(&["[Acetyl]-PEM[Oxidation]K", "<[.111|Oxidatoin]@M,N-term>K.PEM+15.995K.A/2"])
}
