//! Ports for a mesh, safe from other meshes on the machine and from outgoing connections.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;
use std::time::Duration;

use super::{LaunchError, MeshOptions, Plan};

/// Lower ports are left to other services.
const LOWEST: u16 = 10_240;
pub const BLOCK: u16 = 32;
/// A program that is being started holds a copy of its parent's sockets for a moment. So ports that
/// have just been tried and given up can still look taken.
const RETRIES: usize = 50;
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// A run of TCP ports. A mesh claims each block of them by binding the UDP port of its first
/// number: that excludes other meshes even while nodes are down, and ends with the process.
#[derive(Debug)]
pub struct Ports {
    pub base: u16,
    _claims: Vec<UdpSocket>,
}

/// Free ports that are kept for launchers which will be given `--base-port`, as those of a mesh on
/// several machines must be. It binds the UDP port of each block's second number.
#[derive(Debug)]
pub struct PortReservation {
    pub base: u16,
    _claims: Vec<UdpSocket>,
}

impl PortReservation {
    /// Reserves the ports of all the machines of such a mesh.
    pub fn for_mesh(options: &MeshOptions) -> Result<PortReservation, LaunchError> {
        let plan = Plan::new(options)?;
        let count = plan.spare_port(plan.machines() - 1) + 1;
        Ok(Ports::find_unreserved(count)?.1)
    }
}

impl Ports {
    pub fn exactly(base: u16, offsets: Range<u16>) -> Result<Ports, LaunchError> {
        let (first, count) = (base.saturating_add(offsets.start), offsets.end - offsets.start);
        let take = || Ports::claim(first, count).ok_or(LaunchError::PortBusy(first))?.vacant(count);
        let mut taken = take();
        for _ in 0..RETRIES {
            taken = taken.or_else(|_| {
                std::thread::sleep(RETRY_AFTER);
                take()
            });
        }
        Ok(Ports { base, ..taken? })
    }

    /// Takes the ports that the mesh had before, unless another mesh has them now.
    pub fn find(before: Option<u16>, count: u16) -> Result<Ports, LaunchError> {
        if let Some(ports) = before.and_then(|base| Ports::claim(base, count)) {
            // A listener here is most likely a node of this mesh that was started by hand. Moving
            // to other ports would put a second node on its disk.
            return ports.vacant(count);
        }
        Ok(Ports::find_unreserved(count)?.0)
    }

    fn find_unreserved(count: u16) -> Result<(Ports, PortReservation), LaunchError> {
        let outgoing = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range");
        let free = free_range(&outgoing.unwrap_or_default(), count);
        let top_third = free.end - (free.end - free.start) / 3;
        let bases: Vec<u16> =
            (free.start..free.end.saturating_sub(count)).step_by(BLOCK.into()).collect();
        let (earlier, later) = bases.split_at(rand::random_range(0..=bases.len()));
        // Small meshes keep to the top, so that a large one still finds an unbroken run.
        let order: Vec<&u16> = match count {
            ..=256 => later.iter().chain(earlier).filter(|&&base| base >= top_third).collect(),
            _ => bases.iter().collect(),
        };
        let mut found = order.into_iter().chain(&bases);
        found
            .find_map(|&base| {
                // This comes first: even a brief claim on reserved ports could fail their launcher.
                let reservation = PortReservation { base, _claims: bind_blocks(base + 1, count)? };
                Some((Ports::claim(base, count)?.vacant(count).ok()?, reservation))
            })
            .ok_or(LaunchError::NoPorts(count))
    }

    fn claim(base: u16, count: u16) -> Option<Ports> {
        Some(Ports { base, _claims: bind_blocks(base, count)? })
    }

    fn vacant(self, count: u16) -> Result<Ports, LaunchError> {
        let mut ports = self.base..self.base + count;
        match ports.find(|&port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_err()) {
            Some(port) => Err(LaunchError::PortBusy(port)),
            None => Ok(self),
        }
    }
}

/// One UDP port for each block, from `first` on.
fn bind_blocks(first: u16, count: u16) -> Option<Vec<UdpSocket>> {
    let blocks = (first..first.checked_add(count)?).step_by(BLOCK.into());
    blocks.map(|port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()).collect()
}

/// The longer run of ports beside those that the kernel gives to `outgoing` connections, one of which
/// could otherwise take a node's port before the node starts. Failing that, the usual one on Linux.
fn free_range(outgoing: &str, count: u16) -> Range<u16> {
    let usual = LOWEST..32_768;
    let bounds: Vec<u16> = outgoing.split_whitespace().flat_map(str::parse).collect();
    let &[first, last] = bounds.as_slice() else { return usual };
    let above = (last | (BLOCK - 1)).saturating_add(1).max(LOWEST)..u16::MAX;
    let longer = std::cmp::max_by_key(LOWEST..first, above, Range::len);
    if longer.len() > usize::from(count) { longer } else { usual }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_launcher_waits_for_reserved_ports_that_still_look_taken() {
        let (claim, reservation) = Ports::find_unreserved(BLOCK).unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(RETRY_AFTER);
            drop(claim);
        });
        Ports::exactly(reservation.base, 0..BLOCK).unwrap();
    }

    #[test]
    fn a_reservation_covers_every_block_that_any_machine_claims() {
        let hosts = vec!["127.0.0.1".to_owned(); 2];
        let options = MeshOptions { labs: 100, hosts, ..Default::default() };
        let reservation = PortReservation::for_mesh(&options).unwrap();
        for machine in 0..2 {
            let plan = Plan::new(&MeshOptions { machine, ..options.clone() }).unwrap();
            for offset in plan.local_ports().step_by(BLOCK.into()) {
                assert!(bind_blocks(reservation.base + offset + 1, 1).is_none(), "{offset}");
            }
        }
    }

    #[test]
    fn a_mesh_keeps_clear_of_the_ports_of_outgoing_connections() {
        assert_eq!(free_range("32768\t60999\n", 100), 10_240..32_768);
        assert_eq!(free_range("16384\t32767\n", 100), 32_768..65_535);
        assert_eq!(free_range("1024\t65535\n", 100), 10_240..32_768);
        assert_eq!(free_range("", 100), 10_240..32_768);
    }
}
