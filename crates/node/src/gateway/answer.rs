//! An answer as the JSON of the HTTP API.

use api::{Coverage, SearchAnswer, SpectrumResult, Status};
use search::Answer;

pub fn to_json(answer: &Answer, ids: &[String], stale_members: bool) -> Vec<u8> {
    let mut coverage = Coverage { stale_members, ..Coverage::default() };
    for (member, rank) in answer.roster.iter().zip(0..=u16::MAX) {
        let name = member.name.to_string();
        if let Some(reason) = answer.missing.get(&rank) {
            coverage.missing.insert(name, reason.to_string());
            continue;
        }
        if !member.retired.is_empty() {
            coverage.retired.insert(name.clone(), member.retired.to_vec());
        }
        coverage.covered.insert(name, member.deposits);
    }
    let lab_of = |hit: &spectra::Hit| &answer.roster[usize::from(hit.lab)];
    let hit = |hit: &spectra::Hit| api::Hit {
        score: f64::from(hit.score) / 1e6,
        peptide: hit.peptide.to_string(),
        charge: hit.charge,
        precursor_mz: hit.precursor_mz,
        matched_peaks: hit.matched_peaks.into(),
        lab: lab_of(hit).name.to_string(),
        deposit: hit.deposit,
        index: hit.index,
        usi: hit.usi.as_deref().map(str::to_owned),
    };
    let results = (ids.iter().zip(&answer.hits))
        .map(|(id, hits)| SpectrumResult { id: id.clone(), hits: hits.iter().map(hit).collect() });
    let contacts = (answer.hits.iter().flatten().map(lab_of))
        .filter(|member| !member.contact.is_empty())
        .map(|member| (member.name.to_string(), member.contact.to_string()));
    let is_complete = coverage.missing.is_empty() && !stale_members;
    let answer = SearchAnswer {
        status: if is_complete { Status::Complete } else { Status::Partial },
        coverage,
        results: results.collect(),
        contacts: contacts.collect(),
    };
    serde_json::to_vec(&answer).expect("an answer has only string keys")
}
