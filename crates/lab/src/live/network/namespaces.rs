//! Real TCP on one machine: a network namespace for each server, and one for the drill and all its clients.
//!
//! An address is `10.SITE.NODE.SEAT`, or a [client's](super::ClientHost). The [router](super::router) lies between them.
//! Nothing is left behind, since a namespace ends with its last process and file.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, ensure};
use nix::libc;
use nix::sched::{CloneFlags, unshare};
use parking_lot::Mutex;

use super::conditions::{Conditions, MOST_CLIENTS};
use super::router::{self, CONSOLE, Wires};
use crate::cast::Seed;
use crate::scenario::Tcp;
use crate::scenario::cut::Cuts;

const DEVICE: &str = "wan";
const SETTINGS: [&str; 3] = ["tcp_rmem", "tcp_wmem", "tcp_slow_start_after_idle"];

/// The values of those [`SETTINGS`], and the congestion control.
fn settings(tcp: Tcp) -> ([&'static str; 3], &'static str) {
    match tcp {
        Tcp::Stock => (["4096 131072 6291456", "4096 16384 4194304", "1"], "cubic"),
        Tcp::Tuned => (["4096 2097152 33554432", "4096 2097152 33554432", "0"], "bbr"),
    }
}

/// Moves this thread, and every thread and process that it starts, to a new network namespace.
pub(crate) fn enter_new_namespace() -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNET).context(
        "real TCP, which `tcp` and `mbit` ask for, needs network namespaces, which this user may not make: \
         run the drill as root, or under `unshare --map-root-user`",
    )
}

/// The servers' namespaces. Dropping it stops the router.
#[derive(Debug)]
pub(crate) struct Namespaces {
    servers: BTreeMap<Ipv4Addr, File>,
    cuts: Arc<Mutex<Cuts>>,
}

impl Namespaces {
    /// Joins this thread's namespace, which must be [new](enter_new_namespace), to one for each coordinator and
    /// each of its `workers`. So many `clients` will have hosts in this one.
    pub(crate) fn start(
        conditions: &Conditions,
        workers: usize,
        clients: usize,
        seed: Seed,
    ) -> Result<Self> {
        ensure!(
            clients <= MOST_CLIENTS,
            "real TCP has addresses for {MOST_CLIENTS} provers and rollups"
        );
        let interfaces = fs::read_to_string("/proc/thread-self/net/route")?;
        ensure!(interfaces.lines().count() <= 1, "real TCP needs a network namespace of its own");
        let nsenter = Command::new("nsenter").arg("--version").output();
        nsenter.context("real TCP needs the program `nsenter`, of util-linux")?;
        let tcp = conditions.network.tcp.unwrap_or(Tcp::Stock);
        let mut devices = BTreeMap::from([(CONSOLE, set_up_host(CONSOLE, tcp)?)]);
        for site in 0..conditions.network.sites.len().max(1) {
            ip(&format!("route add local 10.{site}.128.0/17 dev lo"))?;
        }
        let mut servers = BTreeMap::new();
        for (node, seat) in itertools::iproduct!(0..conditions.coordinators, 0..=workers) {
            let address = conditions.server_address(node, seat);
            let host = thread::spawn(move || {
                enter_new_namespace()?;
                anyhow::Ok((File::open("/proc/thread-self/ns/net")?, set_up_host(address, tcp)?))
            });
            let (namespace, device) = host.join().expect("it does not panic")?;
            servers.insert(address, namespace);
            devices.insert(address, device);
        }
        let (cuts, wires) =
            (Arc::default(), Wires::new(conditions.clone(), seed.draws("router", 0)));
        let shared = Arc::downgrade(&cuts);
        thread::spawn(move || router::route(&devices, wires, &shared));
        Ok(Self { servers, cuts })
    }

    /// The file by which another process enters the namespace of the server at `address`.
    pub(crate) fn path(&self, address: Ipv4Addr) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.servers[&address].as_raw_fd()).into()
    }

    /// Drops the packets between the coordinators that these `cuts` part, and between their workers.
    pub(crate) fn cut(&self, cuts: &Cuts) {
        self.cuts.lock().clone_from(cuts);
    }
}

/// Gives this thread's namespace its `address` and its settings. All that it sends comes out of the file.
fn set_up_host(address: Ipv4Addr, tcp: Tcp) -> Result<File> {
    let device = open_device().context("real TCP needs /dev/net/tun")?;
    let (values, congestion_control) = settings(tcp);
    for (name, value) in SETTINGS.into_iter().zip(values) {
        let path = format!("/proc/sys/net/ipv4/{name}");
        fs::write(&path, value).with_context(|| format!("real TCP cannot set {path}"))?;
    }
    ip("link set lo up")?;
    ip(&format!("address add {address}/32 dev {DEVICE}"))?;
    ip(&format!("link set {DEVICE} up mtu 1500 txqueuelen 10000"))?;
    ip(&format!("route add 10.0.0.0/8 dev {DEVICE} congctl {congestion_control}"))?;
    Ok(device)
}

fn ip(words: &str) -> Result<()> {
    let output = Command::new("ip").args(words.split(' ')).output();
    let output = output.context("real TCP needs the program `ip`, of iproute2")?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "real TCP needs `ip {words}`: {}", complaint.trim());
    Ok(())
}

#[expect(unsafe_code, reason = "a TUN device is made only by ioctl")]
fn open_device() -> Result<File> {
    /// The kernel's `ifreq`, with its union as flags.
    #[repr(C, align(8))]
    struct Request {
        name: [u8; libc::IFNAMSIZ],
        flags: libc::c_short,
        rest: [u8; 22],
    }
    const _: () = assert!(size_of::<Request>() >= size_of::<libc::ifreq>());

    let mut options = OpenOptions::new();
    let file =
        options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    let flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as libc::c_short;
    let mut request = Request { name: [0; libc::IFNAMSIZ], flags, rest: [0; 22] };
    request.name[..DEVICE.len()].copy_from_slice(DEVICE.as_bytes());
    let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | libc::TUN_F_TSO4);
    // SAFETY: the file is open. The first call reads and writes one `ifreq`, and the second takes a number.
    let has_failed = unsafe {
        libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &raw mut request) != 0
            || libc::ioctl(file.as_raw_fd(), libc::TUNSETOFFLOAD, offloads) != 0
    };
    if has_failed { Err(std::io::Error::last_os_error().into()) } else { Ok(file) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tuned_hosts_have_the_settings_that_operators_are_given() {
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/sysctl");
        let read =
            |it: std::io::Result<fs::DirEntry>| fs::read_to_string(it.unwrap().path()).unwrap();
        let given = String::from_iter(fs::read_dir(folder).unwrap().map(read));
        let (values, control) = settings(Tcp::Tuned);
        for (name, value) in
            SETTINGS.into_iter().zip(values).chain([("tcp_congestion_control", control)])
        {
            assert!(given.contains(&format!("net.ipv4.{name} = {value}\n")), "{name}");
        }
    }
}
