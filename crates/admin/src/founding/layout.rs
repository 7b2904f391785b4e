//! The nodes that a description asks for. Whatever would give a mesh that cannot work is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use net::NetConfig;
use net::http::TlsFiles;
use node::config::{
    AggregatorConfig, DirectoryConfig, GatewayConfig, NodeConfig, RoleConfig, Tier,
};

use super::description::{Description, Job, Machine};
use super::place::{Place, collide, parse_host};

const REGISTRAR_PORT: u16 = 7000;
/// With three, the directory stops if one is dead while another restarts.
const REPLICAS: usize = 5;
const HOME: &str = "/var/lib/spectramesh";

pub(super) struct Layout {
    pub registrar: Place,
    pub registrar_listen: SocketAddr,
    pub nodes: Vec<Node>,
    pub home: PathBuf,
}

pub(super) struct Node {
    /// The machine's host.
    pub machine: String,
    pub name: String,
    pub job: Job,
    pub address: Place,
    region: Option<String>,
    listen: SocketAddr,
    status_listen: Option<SocketAddr>,
    tls: Option<TlsFiles>,
}

impl Layout {
    pub fn of(description: &Description) -> anyhow::Result<Layout> {
        let Description { machines, public_port, .. } = description;
        ensure!(*public_port != Some(0), "`public_port` cannot be 0");
        let registrar = Place::parse(&description.registrar, public_port.unwrap_or(REGISTRAR_PORT))
            .context("`registrar` is wrong")?;
        let registrar_listen =
            registrar.listen(description.registrar_listen.as_deref(), registrar.port)?;
        let home = description.home.clone().unwrap_or(HOME.into());
        ensure!(home.is_absolute(), "`home` must begin with /");
        let (mut nodes, mut hosts) = (Vec::new(), BTreeSet::new());
        for (machine, has_replica) in machines.iter().zip(place_replicas(description)?) {
            let host = parse_host(&machine.host)?;
            ensure!(hosts.insert(host.clone()), "the machine {host} is listed twice");
            let own = nodes_of(machine, &host, has_replica, *public_port);
            nodes.extend(own.with_context(|| format!("the machine {host}"))?);
        }
        let layout = Layout { registrar, registrar_listen, nodes, home };
        layout.check_addresses()?;
        layout.check_tiers()?;
        Ok(layout)
    }

    pub fn addresses_of(&self, job: Job) -> Vec<String> {
        self.nodes.iter().filter(|it| it.job == job).map(|it| it.address.to_string()).collect()
    }

    pub fn gateway_urls(&self) -> Vec<String> {
        let url = |node: &Node| {
            let is_plain = node.listen.ip().is_loopback()
                && node.tls.is_none()
                && proxy::is_this_machine(&node.address.host);
            format!("{}://{}", if is_plain { "http" } else { "https" }, node.address)
        };
        self.nodes.iter().filter(|it| it.job == Job::Gateway).map(url).collect()
    }

    pub fn config_of(&self, node: &Node) -> NodeConfig {
        let (home, directory) = (self.home.join(&node.name), self.addresses_of(Job::Directory));
        let (address, listen) = (node.address.to_string(), node.listen.to_string());
        let status_listen = node.status_listen.map(|it| it.to_string());
        let role = match node.job {
            Job::Directory => {
                let slot = directory.iter().position(|it| *it == address).expect("it is a replica");
                RoleConfig::Directory(DirectoryConfig {
                    slot,
                    listen,
                    status_listen,
                    witness_dir: None,
                })
            }
            Job::Regional | Job::Leaf => RoleConfig::Aggregator(AggregatorConfig {
                listen,
                address: Some(address),
                region: node.region.clone(),
                tier: Some(if node.job == Job::Leaf { Tier::Leaf } else { Tier::Regional }),
                status_listen,
                ..AggregatorConfig::default()
            }),
            Job::Gateway => RoleConfig::Gateway(GatewayConfig {
                http_listen: listen,
                tls: node.tls.clone(),
                ..GatewayConfig::default()
            }),
        };
        NodeConfig {
            data_dir: home.join("data"),
            directory,
            registrar: Some(self.registrar.to_string()),
            net: NetConfig::in_dir(&home),
            role,
            tuning: Default::default(),
        }
    }

    /// What the loss of one machine would stop.
    pub fn weak_points(&self) -> Vec<String> {
        let mut all = Vec::new();
        if self.addresses_of(Job::Gateway).len() == 1 {
            all.push("there is only one gateway, so nobody can search while it is down".to_owned());
        }
        for (region, counts) in self.tiers() {
            let single =
                ["regional", "leaf"].into_iter().zip(counts).filter(|(_, count)| *count == 1);
            all.extend(single.map(|(tier, _)| {
                format!("the region {region} has only one {tier}, so its labs go missing when that fails")
            }));
        }
        all
    }

    /// The numbers of regionals and of leaves in each region that has any.
    fn tiers(&self) -> BTreeMap<&str, [usize; 2]> {
        let mut tiers = BTreeMap::<_, [usize; 2]>::new();
        for node in &self.nodes {
            if let (Job::Regional | Job::Leaf, Some(region)) = (node.job, &node.region) {
                tiers.entry(region.as_str()).or_default()[usize::from(node.job == Job::Leaf)] += 1;
            }
        }
        tiers
    }

    fn check_tiers(&self) -> anyhow::Result<()> {
        for job in [Job::Gateway, Job::Leaf] {
            ensure!(
                !self.addresses_of(job).is_empty(),
                "no machine has \"{}\" in its `roles`",
                job.name()
            );
        }
        for (region, [regionals, _]) in self.tiers() {
            ensure!(
                regionals > 0,
                "the region {region} has a leaf but no regional; add one, or check the region's spelling"
            );
        }
        Ok(())
    }

    fn check_addresses(&self) -> anyhow::Result<()> {
        let mut dialled = BTreeMap::from([(self.registrar.to_string(), "the registrar")]);
        let mut ports = BTreeMap::from([(
            &self.registrar.host,
            vec![(self.registrar_listen, "the registrar")],
        )]);
        let mut names = BTreeMap::new();
        for Node { machine, name, address, listen, status_listen, .. } in &self.nodes {
            if let Some(other) = names.insert(name, machine) {
                bail!(
                    "{other} and {machine} would both have a node {name}; give one of them a `name`"
                );
            }
            if let Some(other) = dialled.insert(address.to_string(), name) {
                bail!(
                    "{other} and {name} would both have the address {address}; move one to another \
                     machine, or give it an `address` of its own"
                );
            }
            let taken = ports.entry(machine).or_default();
            for &own in status_listen.iter().chain([listen]) {
                if let Some((_, other)) = taken.iter().find(|(it, _)| collide(*it, own)) {
                    bail!(
                        "{other} and {name} would both listen on port {} of {machine}; give each a \
                         `listen` with an IP address of its own",
                        own.port()
                    );
                }
                taken.push((own, name));
            }
        }
        Ok(())
    }
}

/// For each machine, whether it has one.
fn place_replicas(description: &Description) -> anyhow::Result<Vec<bool>> {
    let (machines, wanted) = (&description.machines, description.replicas.unwrap_or(REPLICAS));
    ensure!([3, 5].contains(&wanted), "`replicas` must be 5 or 3, and not {wanted}");
    let or_three = if wanted == 5 { ". With `replicas = 3` at the top, three will do" } else { "" };
    let asked = Vec::from_iter(machines.iter().map(|it| it.roles.contains(&Job::Directory)));
    match asked.iter().filter(|&&is_asked| is_asked).count() {
        0 if machines.len() >= wanted => {
            Ok((0..machines.len()).map(|place| place < wanted).collect())
        }
        0 => bail!(
            "the directory's {wanted} replicas need a [[machine]] each, and the file lists {}{or_three}",
            machines.len()
        ),
        count if count == wanted => Ok(asked),
        count => bail!(
            "\"directory\" must be in the `roles` of {wanted} machines, or of none, and is in {count}{or_three}"
        ),
    }
}

fn nodes_of(
    machine: &Machine,
    host: &str,
    has_replica: bool,
    public_port: Option<u16>,
) -> anyhow::Result<Vec<Node>> {
    ensure!(has_replica || !machine.roles.is_empty(), "it has no `roles`");
    let region = &machine.region;
    region.iter().try_for_each(|it| directory::check_name(it)).context("its `region` is wrong")?;
    let prefix = machine.name.clone().unwrap_or_else(|| match host.parse::<IpAddr>() {
        Ok(_) => format!("ip-{}", host.replace(['.', ':'], "-")),
        Err(_) => host.split('.').next().unwrap_or_default().to_owned(),
    });
    let is_allowed = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
    ensure!(
        prefix.len() <= 50
            && prefix.starts_with(char::is_alphanumeric)
            && prefix.chars().all(is_allowed),
        "give it a `name` of up to 50 letters, digits and hyphens"
    );
    let mut nodes = Vec::new();
    for job in Job::ALL {
        let (role, settings) = (job.name(), machine.settings_of(job));
        let times = machine.roles.iter().filter(|it| **it == job).count();
        ensure!(
            times < 2,
            "\"{role}\" is in its `roles` twice, but a machine runs one node of a role"
        );
        if times == 0 && !(job == Job::Directory && has_replica) {
            ensure!(
                settings.is_none(),
                "it has settings for \"{role}\", which is not in its `roles`"
            );
            continue;
        }
        let (settings, is_gateway) = (settings.cloned().unwrap_or_default(), job == Job::Gateway);
        ensure!(
            region.is_some() || !matches!(job, Job::Regional | Job::Leaf),
            "its {role} needs a `region`"
        );
        ensure!(is_gateway || settings.tls.is_none(), "only a gateway takes `tls`");
        ensure!(
            !is_gateway || settings.status_listen.is_none(),
            "a gateway takes no `status_listen`"
        );
        let port = public_port.filter(|_| job != Job::Regional).unwrap_or(job.usual_port());
        let address = Place::parse(settings.address.as_deref().unwrap_or(host), port)?;
        let mut status_listen =
            address.listen(settings.status_listen.as_deref(), job.usual_port() + 1)?;
        if settings.status_listen.is_none() && !status_listen.ip().is_loopback() {
            status_listen.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        nodes.push(Node {
            machine: host.to_owned(),
            name: format!("{prefix}-{role}"),
            job,
            region: region.clone(),
            listen: address.listen(settings.listen.as_deref(), address.port)?,
            status_listen: (!is_gateway).then_some(status_listen),
            address,
            tls: settings.tls,
        });
    }
    Ok(nodes)
}
