//! Ports for a mesh, safe from other meshes on the machine and from outgoing connections.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use super::LaunchError;

/// Lower ports are left to other services.
const LOWEST: u16 = 10_240;
pub const BLOCK: u16 = 32;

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
    pub fn new(count: u16) -> Result<PortReservation, LaunchError> {
        let ports = Ports::find(None, count)?;
        let claims = bind_blocks(ports.base + 1, count).ok_or(LaunchError::PortBusy(ports.base))?;
        Ok(PortReservation { base: ports.base, _claims: claims })
    }
}

impl Ports {
    pub fn exactly(base: u16, offsets: Range<u16>) -> Result<Ports, LaunchError> {
        let (first, count) = (base.saturating_add(offsets.start), offsets.end - offsets.start);
        let ports = Ports::claim(first, count).ok_or(LaunchError::PortBusy(first))?;
        Ok(Ports { base, ..ports.vacant(count)? })
    }

    /// Takes the ports that the mesh had before, unless another mesh has them now.
    pub fn find(before: Option<u16>, count: u16) -> Result<Ports, LaunchError> {
        if let Some(ports) = before.and_then(|base| Ports::claim(base, count)) {
            // A listener here is most likely a node of this mesh that was started by hand. Moving
            // to other ports would put a second node on its disk.
            return ports.vacant(count);
        }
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
                let ports = Ports::claim(base, count)?.vacant(count).ok()?;
                let is_reserved = bind_blocks(base + 1, count).is_none();
                (!is_reserved).then_some(ports)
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
    fn a_mesh_keeps_clear_of_the_ports_of_outgoing_connections() {
        assert_eq!(free_range("32768\t60999\n", 100), 10_240..32_768);
        assert_eq!(free_range("16384\t32767\n", 100), 32_768..65_535);
        assert_eq!(free_range("1024\t65535\n", 100), 10_240..32_768);
        assert_eq!(free_range("", 100), 10_240..32_768);
    }
}
