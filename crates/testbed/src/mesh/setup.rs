//! Turns a plan into keys, tokens, configuration files and `mesh.json`.

use std::fs;
use std::path::Path;

use api::{MeshFile, MeshLab, MeshNode, MeshResearcher};
use generator::QueryMix;
use net::{Authority, CertificateRequest, Endpoint, Identity, NetConfig, Role, WanConfig};
use node::config::{
    AggregatorConfig, DirectoryConfig, GatewayConfig, LabConfig, NodeConfig, RoleConfig, Tuning,
};
use rayon::prelude::*;
use spectra::LabId;

use super::plan::researcher_name;
use super::{Duty, Folder, LaunchError, Plan, PlannedNode, overrides};

const EXAMPLE_QUERIES: u64 = 4;

pub(super) struct Setup<'a> {
    plan: &'a Plan,
    folder: &'a Folder,
    base_port: u16,
    authority: Authority,
    /// Tokens derive from the authority's key, so all machines of a mesh make the same ones.
    token_key: [u8; 32],
}

impl<'a> Setup<'a> {
    pub fn new(plan: &'a Plan, folder: &'a Folder, base_port: u16) -> Result<Self, LaunchError> {
        let home = plan.options.authority.clone().unwrap_or_else(|| folder.authority());
        if plan.options.authority.is_none() && !home.join(Authority::CERTIFICATE_FILE).exists() {
            Authority::generate()?.save(&home)?;
        }
        let authority = Authority::load(&home)?;
        let key_file = home.join(Authority::KEY_FILE);
        let key = fs::read(&key_file).map_err(LaunchError::at(&key_file))?;
        let token_key = blake3::derive_key("spectramesh launcher tokens 1", &key);
        Ok(Setup { plan, folder, base_port, authority, token_key })
    }

    pub fn write_files(&self) -> Result<(), LaunchError> {
        overrides::check_targets(self.plan)?;
        self.certify(&self.folder.admin(), Identity::node(Role::Admin, "admin"), None)?;
        self.write_admin_settings()?;
        let example = self.folder.example();
        self.write_example(&example).map_err(LaunchError::at(&example))?;
        self.plan.local_nodes().par_bridge().try_for_each(|node| {
            let text = overrides::apply(&self.plan.options.set, node, &self.config(node)?)?;
            let (path, data) = (self.folder.config(&node.name), self.folder.data(&node.name));
            fs::create_dir_all(&data).map_err(LaunchError::at(&data))?;
            fs::write(&path, text).map_err(LaunchError::at(&path))
        })
    }

    /// New measurements of popular peptides. Their titles give away what they really are.
    fn write_example(&self, path: &Path) -> std::io::Result<()> {
        let mix = QueryMix { unheld_share: 0.0, hot_share: 1.0, ..Default::default() };
        let queries = self.plan.queries(mix);
        let mut mgf = Vec::new();
        for scan in 0..EXAMPLE_QUERIES {
            let title = format!("scan={scan}, generated from {}", queries.peptide(scan));
            formats::mgf::write_query(&mut mgf, &title, &queries.spectrum(scan))?;
        }
        fs::write(path, mgf)
    }

    /// Lets `spectramesh admin` and `status` work on this mesh as on any other.
    fn write_admin_settings(&self) -> Result<(), LaunchError> {
        let leaves = self.plan.nodes_of(0)[0].leaves.iter().map(|&leaf| &self.plan.nodes[leaf]);
        let settings = admin::Settings {
            registrar_listen: None,
            directory: self.plan.directory_addresses(self.base_port),
            registrar: None,
            leaves: self.addresses(leaves),
        };
        Ok(settings.save(self.folder.path())?)
    }

    /// These nodes have no registrar, so a certificate that is there is renewed here. It keeps its key
    /// and its serial number, since it may have been revoked.
    fn certify(
        &self,
        home: &Path,
        identity: Identity,
        https_host: Option<&String>,
    ) -> Result<NetConfig, LaunchError> {
        let config = NetConfig::in_dir(home);
        let hosts = Vec::from_iter(https_host.cloned());
        if !config.certificate.exists() {
            return Ok(self.authority.issue(&identity, &hosts)?.save(home)?);
        }
        let endpoint = Endpoint::new(&config)?;
        if node::enrolment::is_due(endpoint.expires()) || !endpoint.is_valid() {
            let key = fs::read_to_string(&config.key).map_err(LaunchError::at(&config.key))?;
            let request = CertificateRequest::for_key(&key)?.request;
            endpoint.install(&self.authority.sign(&request, endpoint.identity(), &hosts)?)?;
        }
        Ok(config)
    }

    fn token(&self, name: &str) -> String {
        blake3::keyed_hash(&self.token_key, name.as_bytes()).to_hex()[..40].to_owned()
    }

    /// The name under which other machines reach a node's HTTP, if they do.
    fn https_host(&self, node: &PlannedNode) -> Option<&'a String> {
        let options = &self.plan.options;
        options.hosts.get(node.machine).filter(|_| options.apart && node.duty == Duty::Gateway)
    }

    fn http_address(&self, node: &PlannedNode) -> String {
        let host = if self.https_host(node).is_some() { "0.0.0.0" } else { "127.0.0.1" };
        format!("{host}:{}", self.base_port + node.http_port)
    }

    fn url(&self, node: &PlannedNode) -> String {
        match self.https_host(node) {
            Some(host) => format!("https://{host}:{}", self.base_port + node.http_port),
            None => format!("http://{}", self.http_address(node)),
        }
    }

    fn listen_address(&self, node: &PlannedNode) -> Option<String> {
        let host = if self.plan.options.hosts.is_empty() { "127.0.0.1" } else { "0.0.0.0" };
        Some(format!("{host}:{}", self.base_port + node.mesh_port?))
    }

    fn addresses<'n>(&self, nodes: impl IntoIterator<Item = &'n PlannedNode>) -> Vec<String> {
        nodes.into_iter().filter_map(|node| self.plan.address(node, self.base_port)).collect()
    }

    fn config(&self, node: &PlannedNode) -> Result<NodeConfig, LaunchError> {
        let (plan, options) = (self.plan, &self.plan.options);
        let listen = self.listen_address(node).unwrap_or_default();
        let (http_listen, status_listen) = (self.http_address(node), Some(self.http_address(node)));
        let regionals = plan.nodes.iter().filter(|other| other.duty == Duty::Regional);
        let has_many_gateways =
            || plan.local_nodes().filter(|it| it.duty == Duty::Gateway).count() > 4;
        let (identity, role) = match node.duty {
            Duty::Directory { slot } => (
                Identity::node(Role::Directory, &node.name),
                RoleConfig::Directory(DirectoryConfig {
                    witness_dir: None,
                    slot: slot as usize,
                    listen,
                    status_listen,
                }),
            ),
            Duty::Gateway => (
                Identity::node(Role::Gateway, &node.name),
                RoleConfig::Gateway(GatewayConfig {
                    http_listen,
                    aggregators: self.addresses(plan.regionals_of(node)),
                    allowed_aggregators: options.regionals_per_gateway.map(|_| Vec::new()),
                    example: (options.spectra_per_lab > 0).then(|| self.folder.example()),
                    generated_data: options.spectra_per_lab > 0,
                    // With no core to spare, or many gateways, more threads only wake each other.
                    threads: (options.crowding() > 0.0 || has_many_gateways()).then_some(1),
                    ..Default::default()
                }),
            ),
            Duty::Regional | Duty::Leaf => {
                let is_parent = |regional: &&PlannedNode| {
                    node.duty == Duty::Leaf && regional.region == node.region
                };
                let parents = self.addresses(regionals.filter(is_parent));
                let accepts_labs = Some(node.duty == Duty::Leaf);
                (
                    Identity::node(Role::Aggregator, &node.name),
                    RoleConfig::Aggregator(AggregatorConfig {
                        listen,
                        address: plan
                            .address(node, self.base_port)
                            .filter(|_| !options.hosts.is_empty()),
                        region: Some(format!("region-{}", node.region)),
                        tier: None,
                        parents,
                        accepts_labs,
                        status_listen,
                    }),
                )
            }
            Duty::Lab { lab } => {
                let name = &plan.labs[lab].name;
                let token_hash = blake3::Hash::from(directory::token_hash(&self.token(name)));
                let peers = plan.nodes_of(lab).iter().filter(|peer| peer.name != node.name);
                let config = LabConfig {
                    http_listen,
                    leaves: self.addresses(node.leaves.iter().map(|&leaf| &plan.nodes[leaf])),
                    curator_token_hashes: vec![token_hash.to_string()],
                    peer_listen: self.listen_address(node),
                    peers: self.addresses(peers),
                    keeps_leaves: !options.hosts.is_empty(),
                    trust_everyone: !options.guarded,
                    withhold_summary: options.withhold_summaries,
                    ..Default::default()
                };
                (Identity::lab(&node.name, LabId(lab as u32), name), RoleConfig::Lab(config))
            }
        };
        Ok(NodeConfig {
            data_dir: self.folder.data(&node.name),
            directory: plan.directory_addresses(self.base_port),
            registrar: None,
            net: NetConfig {
                wan: self.wan(node)?,
                ..self.certify(&self.folder.node(&node.name), identity, self.https_host(node))?
            },
            role,
            tuning: self.tuning(),
        })
    }

    /// The more labs share a core, the colder each finds its caches, the more a frame costs, and the
    /// longer a lab may wait for its turn. So a crowded machine sends fewer frames, and is patient.
    fn tuning(&self) -> Tuning {
        let (usual, crowding) = (Tuning::default(), self.plan.options.crowding());
        let up_to = |least: u64, most: u64| least + ((most - least) as f64 * crowding) as u64;
        Tuning {
            // Long ticks grow by themselves when the cores run short.
            tick_ms: up_to(usual.tick_ms, 100).min(60),
            wake_interval_ms: up_to(usual.wake_interval_ms, 4),
            hedge_after_ms: up_to(usual.hedge_after_ms, 200),
            stalled_ms: up_to(usual.stalled_ms, 450),
            ..usual
        }
    }

    fn wan(&self, node: &PlannedNode) -> Result<Option<WanConfig>, LaunchError> {
        let (options, wan) = (&self.plan.options, &self.plan.wan);
        let profile = match options.wan.as_str() {
            _ if options.real_network => return Ok(None),
            "lan" if !options.network_faults => return Ok(None),
            "lan" | "global" | "measured" => options.wan.clone(),
            file => {
                let path = fs::canonicalize(file).map_err(LaunchError::at(Path::new(file)))?;
                path.display().to_string()
            }
        };
        let (site, mbit_per_s) = match node.duty {
            Duty::Lab { lab } => (self.plan.labs[lab].name.clone(), wan.lab_mbit_per_s),
            _ => (node.name.clone(), wan.node_mbit_per_s),
        };
        let faults = options.network_faults.then(|| self.folder.faults());
        Ok(Some(WanConfig { profile, region: node.region, site, mbit_per_s, faults }))
    }

    /// What this machine holds of the mesh. The process ids are still 0.
    pub fn mesh_file(&self, binary: &Path) -> MeshFile {
        let plan = self.plan;
        let local_urls = |nodes: &mut dyn Iterator<Item = &PlannedNode>| -> Vec<String> {
            nodes.filter(|node| plan.is_local(node)).map(|node| self.url(node)).collect()
        };
        let is_in_reach =
            |node: &&PlannedNode| plan.is_local(node) || self.https_host(node).is_some();
        let researchers = (0..plan.options.researchers).map(|number| {
            let name = researcher_name(number);
            let gateways = plan.gateways_of(number).into_iter().filter(is_in_reach);
            let gateways = gateways.map(|gateway| self.url(gateway)).collect();
            MeshResearcher { token: self.token(&name), name, gateways }
        });
        let labs = plan.labs.iter().enumerate().filter_map(|(number, lab)| {
            let urls = local_urls(&mut plan.nodes_of(number).iter());
            Some(MeshLab {
                name: lab.name.clone(),
                deposit_url: urls.first()?.clone(),
                deposit_urls: if urls.len() > 1 { urls } else { Vec::new() },
                token: self.token(&lab.name),
            })
        });
        let nodes = plan.local_nodes().map(|node| {
            let config = self.folder.config(&node.name);
            let argv = [binary, "node".as_ref(), "--config".as_ref(), &config];
            MeshNode {
                name: node.name.clone(),
                role: node.duty.role(),
                lab: match node.duty {
                    Duty::Lab { lab } => Some(plan.labs[lab].name.clone()),
                    _ => None,
                },
                pid: 0,
                data_dir: self.folder.data(&node.name),
                argv: argv.map(|word| word.display().to_string()).to_vec(),
                status_url: Some(self.url(node)),
                region: Some(node.region),
            }
        });
        MeshFile {
            gateways: local_urls(&mut plan.nodes.iter().filter(|node| node.duty == Duty::Gateway)),
            researchers: researchers.collect(),
            labs: labs.collect(),
            nodes: nodes.collect(),
            ..Default::default()
        }
    }
}
