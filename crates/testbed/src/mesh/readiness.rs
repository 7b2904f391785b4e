//! Finds out what a mesh still lacks before it can answer for all its labs.

use std::time::Duration;

use api::{Coverage, NodeRole, QuerySpectrum, SearchAnswer, SearchRequest, Status};
use bytes::Bytes;
use directory::Roster;
use futures::StreamExt;
use generator::QueryMix;
use net::{Endpoint, NetConfig};

use super::LocalMesh;

const TIME_LIMIT: Duration = Duration::from_secs(5);

pub struct Readiness<'a> {
    mesh: &'a LocalMesh,
    /// The nodes that have not said yet that they are healthy.
    unheard: Vec<&'a api::MeshNode>,
    gateways: Vec<&'a String>,
    /// Labs that have left the mesh, or were revoked.
    former_labs: Vec<String>,
    probe: Bytes,
    /// The mesh has run before, so its researchers' tokens may have been revoked or replaced.
    is_resumed: bool,
}

#[derive(Debug)]
pub struct Lack {
    /// Falls as the mesh comes up.
    pub amount: u64,
    pub description: String,
    /// Whether every gateway gives an answer of some kind.
    pub answering: bool,
}

/// The best that a starting mesh has done so far.
#[derive(Default)]
pub struct Progress {
    least_lack: Option<u64>,
    most_entries: Option<u64>,
}

impl Progress {
    /// A lab is covered only once all its deposits are searchable. Until then its lack stays the same.
    pub fn advances(&mut self, lack: u64, entries: Option<u64>) -> bool {
        let lacks_less = self.least_lack.is_none_or(|least| lack < least);
        let has_come_further = entries > self.most_entries;
        self.least_lack = if lacks_less { Some(lack) } else { self.least_lack };
        self.most_entries = self.most_entries.max(entries);
        lacks_less || has_come_further
    }
}

impl<'a> Readiness<'a> {
    pub fn new(mesh: &'a LocalMesh, is_resumed: bool) -> Readiness<'a> {
        let options = &mesh.plan.options;
        let queries = mesh.plan.queries(QueryMix::default());
        let spectra = (0..16).map(|n| QuerySpectrum::new(n.to_string(), queries.spectrum(n)));
        let probe = SearchRequest {
            spectra: spectra.collect(),
            // Wide enough to reach each lab with a few candidates. More would swamp a large mesh.
            precursor_da: Some(200.0 / options.mean_spectra_per_lab().max(10) as f64),
            deadline_ms: Some(TIME_LIMIT.as_millis() as i64 / 2),
            ..Default::default()
        };
        let probe = serde_json::to_vec(&probe).expect("a request is valid JSON").into();
        let unheard = mesh.file.nodes.iter().collect();
        let gateways = mesh.file.gateways.iter().collect();
        Readiness { mesh, unheard, gateways, former_labs: Vec::new(), probe, is_resumed }
    }

    /// Labs and nodes that are no longer members will never be ready.
    pub fn leave_out_revoked(&mut self, roster: Roster) {
        let revoked = roster.revoked();
        let is_revoked = |node: &mut &api::MeshNode| {
            let files = NetConfig::in_dir(&self.mesh.folder.node(&node.name));
            Endpoint::new(&files).is_ok_and(|endpoint| revoked.covers(endpoint.identity()))
        };
        for node in self.unheard.extract_if(.., is_revoked) {
            self.gateways.retain(|&url| node.status_url.as_ref() != Some(url));
        }
        let former = roster.labs.into_iter().filter(|lab| lab.revoked);
        self.former_labs = former.map(|lab| lab.name).collect();
    }

    /// How many entries the directory has applied, if a replica says so.
    pub async fn directory_entries(&self) -> Option<u64> {
        let statuses = self.mesh.directory().ok()?.status().await;
        statuses.into_iter().flatten().map(|status| status.applied_index).max()
    }

    /// `None` once every local node is healthy, and every local gateway gives a complete answer
    /// that covers all prefilled deposits. In a new mesh, every local keeper must have its seat too, and
    /// most must have saved the panel.
    pub async fn lack(&mut self) -> Option<Lack> {
        let mut health_checks = Vec::new();
        for node in std::mem::take(&mut self.unheard) {
            let (http, url) =
                (&self.mesh.http, node.status_url.clone().unwrap_or_default() + "/healthz");
            health_checks.push(async move { (node, http.get(&url, "", TIME_LIMIT).await) });
        }
        let mut replies = futures::stream::iter(health_checks).buffer_unordered(64);
        while let Some((node, reply)) = replies.next().await {
            self.unheard.extend(Some(node).filter(|_| !reply.is_ok_and(|r| r.status == 200)));
        }

        let probes = self.gateways.iter().map(|gateway| self.probe_gateway(gateway));
        let lacks = futures::future::join_all(probes).await.into_iter().flatten();
        let unhealthy = self.unheard.first().map(|node| Lack {
            amount: self.unheard.len() as u64,
            description: format!("{} nodes are not healthy, as {}", self.unheard.len(), node.name),
            answering: true,
        });
        let lack = lacks.chain(unhealthy).reduce(|first, other| Lack {
            amount: first.amount + other.amount,
            answering: first.answering && other.answering,
            ..first
        });
        if lack.is_some() || self.is_resumed { lack } else { self.lack_of_seats().await }
    }

    async fn lack_of_seats(&self) -> Option<Lack> {
        let nodes = self.mesh.file.nodes.iter();
        let keepers =
            nodes.filter(|node| matches!(node.role, NodeRole::Gateway | NodeRole::Aggregator));
        let names = keepers.map(|node| node.name.clone()).collect();
        let directory = self.mesh.directory().ok()?;
        let awaited = async {
            match directory.unseated_among(names).await? {
                // The first panel is written at once, and a keeper that has saved nothing opens no era.
                none if none.is_empty() => {
                    directory.awaited_to_save(directory.cursor().await?).await
                }
                unseated => Ok(unseated),
            }
        };
        let description = match awaited.await {
            Ok(names) => format!("{} is not yet one of the directory's keepers", names.first()?),
            Err(error) => error.to_string(),
        };
        Some(Lack { amount: 0, description, answering: true })
    }

    /// Asks with the first token that works, and gives nothing if none does.
    async fn ask(&self, gateway: &str, body: Bytes) -> Result<Option<SearchAnswer>, String> {
        let url = format!("{gateway}/v1/search");
        for researcher in &self.mesh.file.researchers {
            let reply =
                self.mesh.http.post(&url, &researcher.token, body.clone(), TIME_LIMIT).await;
            let reply = reply.map_err(|error| error.to_string())?;
            if !(self.is_resumed && matches!(reply.status, 401 | 403)) {
                return serde_json::from_slice(&reply.body)
                    .map(Some)
                    .map_err(|_| String::from_utf8_lossy(&reply.body).into_owned());
            }
        }
        Ok(None)
    }

    /// A lab that declines the probe has been reached. Its count then comes from a spectrum without
    /// peaks, which costs no budget. One that declines even that is taken to be ready.
    async fn probe(&self, gateway: &str) -> Result<Option<SearchAnswer>, String> {
        const NO_PEAKS: &str = r#"{"spectra": [{"precursor_mz": 500, "mz": [], "intensity": []}]}"#;
        let Some(mut answer) = self.ask(gateway, self.probe.clone()).await? else {
            return Ok(None);
        };
        let coverage = &mut answer.coverage;
        if coverage.declined.is_empty() {
            return Ok(Some(answer));
        }
        let counts = self.ask(gateway, NO_PEAKS.into()).await?;
        let counts = counts.map(|answer| answer.coverage.covered).unwrap_or_default();
        for (lab, _) in coverage.missing.extract_if(.., |_, why| why == Coverage::DECLINED) {
            let count = counts.get(&lab).copied().unwrap_or(u32::MAX);
            coverage.covered.insert(lab, count);
        }
        if coverage.has_all_wanted() {
            answer.status = Status::Complete;
        }
        Ok(Some(answer))
    }

    async fn probe_gateway(&self, gateway: &str) -> Option<Lack> {
        let answer = match self.probe(gateway).await {
            // Without a token that works, the nodes' health is all that can be known.
            Ok(answer) => answer?,
            Err(reply) => {
                let description = format!("{gateway} does not answer: {reply}");
                return Some(Lack { amount: u32::MAX.into(), description, answering: false });
            }
        };
        let members =
            self.mesh.plan.labs.iter().filter(|lab| !self.former_labs.contains(&lab.name));
        let mut lacks = members.filter_map(|lab| {
            let wanted = lab.collection.prefilled_deposits();
            let (amount, state) = match answer.coverage.covered.get(&lab.name) {
                Some(&count) if count >= wanted => return None,
                Some(&count) => (wanted - count, "still recording its deposits"),
                None => (1, answer.coverage.missing.get(&lab.name).map_or("unknown", |why| why)),
            };
            Some((u64::from(amount), &lab.name, state))
        });
        let (amount, description) = match lacks.clone().next() {
            Some((_, lab, state)) => {
                let labs = lacks.clone().count();
                let amount = lacks.by_ref().map(|lack| lack.0).sum();
                (amount, format!("{labs} labs are not covered, as {lab}: {state}"))
            }
            None if answer.status == Status::Complete => return None,
            None => (1, format!("{gateway} gives partial answers")),
        };
        Some(Lack { amount, description, answering: true })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recording_deposits_is_progress_though_the_lab_is_still_missing() {
        let mut progress = Progress::default();
        assert!(progress.advances(1, None));
        assert!(progress.advances(1, Some(1_000)));
        assert!(!progress.advances(1, None));
        assert!(progress.advances(1, Some(2_000)));
        assert!(!progress.advances(1, Some(2_000)));
    }

    #[test]
    fn regaining_what_was_lost_is_no_progress() {
        let mut progress = Progress::default();
        progress.advances(5, Some(100));
        assert!(!progress.advances(9, Some(50)));
        assert!(!progress.advances(5, Some(100)));
        assert!(progress.advances(4, None));
    }
}
