//! Free ports that stay free while their node is down.
//!
//! Three things could take such a port. Outgoing connections and the brokers of `scripts/kafka` have
//! ranges of their own, and ports come from outside both. The third is a second `up`, so ports
//! come in blocks, and each `up` listens on the first port of its blocks for as long as it runs.

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::ops::{Range, RangeInclusive};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

const BLOCK: u16 = 32;
/// Brokers' ports lie below.
const PORTS: Range<u16> = 16_384..65_504;
/// Fewer ports than this are not worth keeping to.
const FEWEST: usize = 2_048;
/// A node that is killed loses its lock a moment before its ports. So a cluster that has had ports
/// before waits this long, in all, for those that are in use.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(10);

pub struct Ports {
    ip: IpAddr,
    range: Range<u16>,
    next: u16,
    /// Ports not yet looked at.
    left: usize,
    claims: Vec<TcpListener>,
    /// Whether the block of `next` is ours.
    claimed: bool,
    /// Until when a port that is in use is tried again.
    patient_until: Option<Instant>,
}

/// The ports that the kernel gives to outgoing connections. Systems other than Linux keep to IANA's range.
fn outgoing() -> RangeInclusive<u16> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range");
    let text = text.unwrap_or_default();
    let mut ends = text.split_whitespace().map_while(|it| it.parse().ok());
    ends.next().unwrap_or(49_152)..=ends.next().unwrap_or(u16::MAX)
}

/// The most whole blocks on one side of `outgoing`, or all of [`PORTS`] if that leaves too few.
fn apart_from(outgoing: &RangeInclusive<u16>) -> Range<u16> {
    let block = |port: u16| (port - port % BLOCK).clamp(PORTS.start, PORTS.end);
    let below = PORTS.start..block(*outgoing.start());
    let above = block(outgoing.end().saturating_add(BLOCK))..PORTS.end;
    ([below, above].into_iter().max_by_key(Range::len))
        .filter(|it| it.len() >= FEWEST)
        .unwrap_or(PORTS)
}

impl Ports {
    /// Searches from `preferred`, or else from a random block.
    pub fn new(ip: IpAddr, preferred: Option<u16>) -> Self {
        Self::beside(&outgoing(), ip, preferred)
    }

    fn beside(outgoing: &RangeInclusive<u16>, ip: IpAddr, preferred: Option<u16>) -> Self {
        let mut range = apart_from(outgoing);
        let start = preferred
            .filter(|port| PORTS.contains(port))
            .unwrap_or_else(|| rand::random_range(range.clone()));
        if !range.contains(&start) {
            // Clients must find a cluster where it was.
            range = PORTS;
        }
        Self {
            ip,
            next: start - start % BLOCK,
            left: range.len(),
            range,
            claims: Vec::new(),
            claimed: false,
            patient_until: preferred.map(|_| Instant::now() + PATIENCE),
        }
    }

    /// The start of the first block claimed.
    pub fn first(&self) -> Option<u16> {
        Some(self.claims.first()?.local_addr().ok()?.port())
    }

    pub fn take(&mut self) -> Result<u16> {
        loop {
            ensure!(
                self.left > 0,
                "too few free ports on {} in {:?}: is it this host's address?",
                self.ip,
                self.range
            );
            let port = self.next;
            self.next = if port + 1 == self.range.end {
                self.range.start
            } else {
                port + 1
            };
            self.left -= 1;
            if port.is_multiple_of(BLOCK) {
                let claim = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
                self.claimed = claim.is_some();
                self.claims.extend(claim);
            } else if self.claimed && self.becomes_free(port) {
                return Ok(port);
            }
        }
    }

    fn becomes_free(&self, port: u16) -> bool {
        loop {
            let may_wait = self.patient_until.is_some_and(|end| Instant::now() < end);
            match TcpListener::bind((self.ip, port)) {
                Err(error) if may_wait && error.kind() == ErrorKind::AddrInUse => {
                    std::thread::sleep(PAUSE);
                }
                bound => return bound.is_ok(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_cluster_takes_no_port_that_outgoing_connections_get() {
        for outgoing in [
            32_768..=60_999,
            16_384..=32_767,
            49_152..=65_535,
            10_001..=50_001,
        ] {
            let mut ports = Ports::beside(&outgoing, Ipv4Addr::LOCALHOST.into(), None);
            assert!((0..100).all(|_| !outgoing.contains(&ports.take().unwrap())));
        }
        assert_eq!(apart_from(&(32_768..=60_999)), 16_384..32_768);
        assert_eq!(apart_from(&(1_024..=65_535)), PORTS);
    }

    #[test]
    fn a_cluster_keeps_the_ports_that_it_had() {
        let ports = Ports::beside(&(16_384..=32_767), Ipv4Addr::LOCALHOST.into(), Some(20_000));
        assert_eq!(ports.next, 20_000);
    }

    #[test]
    fn two_clusters_that_prefer_the_same_ports_share_none() {
        let mut first = Ports::new(
            Ipv4Addr::LOCALHOST.into(),
            Some(apart_from(&outgoing()).end - 1),
        );
        let taken: Vec<u16> = (0..100).map(|_| first.take().unwrap()).collect();
        let mut second = Ports::new(Ipv4Addr::LOCALHOST.into(), first.first());
        assert!((0..100).all(|_| !taken.contains(&second.take().unwrap())));
    }
}
