//! Free ports that stay free while their node is down.
//!
//! Three things could take such a port. Outgoing connections and the brokers of `scripts/kafka` have
//! ranges of their own, and ports come from between the two. The third is a second `up`, so ports
//! come in blocks, and each `up` listens on the first port of its blocks for as long as it runs.

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

const BLOCK: u16 = 32;
/// Brokers' ports lie below. Linux gives outgoing connections ports from 32768, and other systems
/// from 49152.
const PORTS: Range<u16> = 16_384..32_768;
/// A node that is killed loses its lock a moment before its ports. So a cluster that has had ports
/// before waits this long, in all, for those that are in use.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(10);

pub struct Ports {
    ip: IpAddr,
    next: u16,
    /// Ports not yet looked at.
    left: usize,
    claims: Vec<TcpListener>,
    /// Whether the block of `next` is ours.
    claimed: bool,
    /// Until when a port that is in use is tried again.
    patient_until: Option<Instant>,
}

impl Ports {
    /// Searches from `preferred`, or else from a random block.
    pub fn new(ip: IpAddr, preferred: Option<u16>) -> Self {
        let start = preferred
            .filter(|port| PORTS.contains(port))
            .unwrap_or_else(|| rand::random_range(PORTS));
        Self {
            ip,
            next: start - start % BLOCK,
            left: PORTS.len(),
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
                "too few free ports on {} in {PORTS:?}: is it this host's address?",
                self.ip
            );
            let port = self.next;
            self.next = if port + 1 == PORTS.end {
                PORTS.start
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
    fn two_clusters_that_prefer_the_same_ports_share_none() {
        let mut first = Ports::new(Ipv4Addr::LOCALHOST.into(), Some(PORTS.end - 1));
        let taken: Vec<u16> = (0..100).map(|_| first.take().unwrap()).collect();
        let mut second = Ports::new(Ipv4Addr::LOCALHOST.into(), first.first());
        assert!((0..100).all(|_| !taken.contains(&second.take().unwrap())));
    }
}
