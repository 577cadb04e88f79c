//! What must hold in each generation: it has all of the newest backup, nothing that came after, and
//! all that it has acknowledged itself. Its members agree on the market, and on the whole ledger.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::{Result, anyhow, ensure};
use coppice_coordinator::Node;
use coppice_lab::report::Violation;
use coppice_market::Entry;
use coppice_proof::Address;
use coppice_protocol::{ApiError, LedgerQuery};
use futures::FutureExt;
use tokio::task::JoinHandle;

use crate::checks::{Agreement, broke, complaint};
use crate::clients::payer::Payer;
use crate::host::Host;
use crate::world::World;

/// For each payer so far, the fewest and the most payments that a backup can hold.
pub(super) type Holdings = BTreeMap<Address, RangeInclusive<u64>>;

type Reading = JoinHandle<Result<Vec<Entry>, ApiError>>;

pub(super) struct Books {
    generation: u64,
    /// One for each generation. Only the last runs.
    payers: Vec<Payer>,
    /// What this generation has inherited.
    inherited: Holdings,
    agreement: Agreement,
    /// How many payments there were when all was first well, after the last fault.
    paid_when_mended: Option<u64>,
    /// How long the ledger was a little later, and each member's reading of it.
    readings: Option<(usize, BTreeMap<usize, Reading>)>,
}

impl Books {
    pub(super) fn new(world: &World) -> Books {
        let (inherited, agreement, paid_when_mended, readings) = Default::default();
        let payers = vec![Payer::start(&world.plot, &world.network, world.now(), 0)];
        Books { generation: 0, payers, inherited, agreement, paid_when_mended, readings }
    }

    pub(super) fn generation(&self) -> u64 {
        self.generation
    }

    /// That of this generation.
    pub(super) fn payer(&self) -> &Payer {
        self.payers.last().expect("there is a first generation")
    }

    /// What a backup of `host` would hold now.
    pub(super) fn holdings_of(&self, host: &Host) -> Holdings {
        let applied = |payer: &Payer| {
            host.node()?.inspect(|market, applied| {
                let log = &host.disks.log;
                let is_synced = log.synced_term(applied).is_some() || log.has_snapshot_of(applied);
                is_synced.then(|| market.account(payer.account).next_nonce)
            })
        };
        self.payers
            .iter()
            .map(|it| (it.account, applied(it).unwrap_or(0)..=it.paid() + 1))
            .collect()
    }

    pub(super) fn begin(&mut self, world: &World, generation: u64, mut inherited: Holdings) {
        self.payers.iter().for_each(|it| _ = inherited.entry(it.account).or_insert(0..=0));
        self.payers.push(Payer::start(
            &world.plot,
            &world.network,
            world.now(),
            self.payers.len() as u64,
        ));
        (self.generation, self.inherited, self.agreement) =
            (generation, inherited, Agreement::default());
    }

    /// Runs the payer for a tick, and looks at the nodes of this generation.
    pub(super) fn inspect(&mut self, world: &World) -> Result<(), Violation> {
        let payer = self.payers.last_mut().expect("there is a first generation");
        payer.run(world.now(), world.plot.tick).map_err(broke("keeps_what_it_acknowledged"))?;
        for host in world.hosts().filter(|it| it.generation() == self.generation) {
            let Some(node) = host.node() else { continue };
            let (number, status) = (host.number, node.status());
            if let Some(fork) = status.fork {
                return Err(broke("one_history")(anyhow!("node {number} says that {fork}")));
            }
            node.inspect(|market, applied| {
                self.agreement.inspect(number, market, applied).map_err(broke("replicas_agree"))?;
                self.inherited.iter().try_for_each(|(payer, range)| {
                    let has = market.account(*payer).next_nonce;
                    let evidence =
                        || anyhow!("node {number} has {has} payments, and not {range:?}");
                    match has {
                        _ if has > *range.end() => Err(broke("lost_history_is_gone")(evidence())),
                        _ if has < *range.start() && status.ready => {
                            Err(broke("newest_backup_is_kept")(evidence()))
                        }
                        _ => Ok(()),
                    }
                })
            })?;
        }
        Ok(())
    }

    /// Why the members are not all whole in this generation.
    pub(super) fn trouble(&self, world: &World) -> Option<String> {
        world.hosts().find_map(|host| {
            let is_in = host.generation() == self.generation
                && host.anchor.saved().present().serial >= self.generation;
            complaint(&host)
                .or((!is_in).then(|| format!("node {} has missed the rollback", host.number)))
        })
    }

    /// Call it while all is well. Says whether payments go on, and every member has read the same ledger.
    pub(super) fn close(&mut self, world: &World) -> Result<bool, Violation> {
        let paid = self.payers.last().map_or(0, Payer::paid);
        if paid < *self.paid_when_mended.get_or_insert(paid) + 2 {
            return Ok(false);
        }
        let (length, readings) = self.readings.get_or_insert_with(|| read_ledgers(world));
        if !readings.values().all(Reading::is_finished) {
            return Ok(false);
        }
        let compared = compare(*length, std::mem::take(readings));
        compared.map(|()| true).map_err(broke("one_ledger"))
    }

    /// Call it while something is amiss. A member that leaves service refuses its reading, so all read again.
    pub(super) fn reopen(&mut self) {
        self.readings = None;
    }
}

fn read_ledgers(world: &World) -> (usize, BTreeMap<usize, Reading>) {
    let nodes = Vec::from_iter(
        world
            .hosts()
            .map(|host| (host.number, world.network.listener(host.place()).expect("it is whole"))),
    );
    let length = |node: &Node| node.inspect(|market, _| market.supply().next_serial as usize);
    let length = nodes.iter().map(|(_, it)| length(&it.node)).min().unwrap_or(0);
    let readings = nodes.into_iter().map(|(number, listener)| {
        let read = async move {
            let mut entries = Vec::new();
            while entries.len() < length {
                let query = LedgerQuery { from: entries.len() as u64, ..LedgerQuery::default() };
                entries.extend(listener.node.reads.ledger(query).await?.entries);
            }
            Ok(entries)
        };
        (number, listener.runtime.spawn(read))
    });
    (length, readings.collect())
}

fn compare(length: usize, readings: BTreeMap<usize, Reading>) -> Result<()> {
    let mut first = None;
    for (number, reading) in readings {
        let mut entries = reading.now_or_never().expect("it has finished")??;
        entries.truncate(length);
        let (other, theirs) = first.get_or_insert((number, entries.clone()));
        ensure!(entries == *theirs, "nodes {other} and {number} serve different ledgers");
    }
    Ok(())
}
