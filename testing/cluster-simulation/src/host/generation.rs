//! A machine's part in a rollback.

use std::sync::Arc;
use std::time::Duration;

use coppice_consensus::SimulatedMemory;
use coppice_coordinator::machine::MemoryAnchors;
use coppice_protocol::Generation;
use coppice_testbed::{Entrance, MemoryDisk, Signatory, enter_generation};

use super::{Backup, Disks, Hardware, Host, Memory};

impl Backup {
    /// Its two disks, for a restore that keeps the trust anchor.
    pub(crate) fn data(&self) -> Disks {
        let Disks { log, storage } = &self.hardware.disks;
        Disks { log: log.backup(), storage: storage.backup() }
    }

    /// The same again, without the machine's memory.
    pub(crate) fn copy(&self) -> Backup {
        let hardware = Hardware { disks: self.data(), ..Hardware::default() };
        Backup { hardware, anchor: self.anchor.clone(), generation: self.generation.clone() }
    }
}

impl Host {
    pub(crate) fn signatory(&self) -> Signatory {
        let key = self.plot.keys[self.number].clone();
        Signatory { key, log: self.disks.log.clone(), anchors: self.anchor.clone() }
    }

    /// The serial of the generation that is installed on it.
    pub(crate) fn generation(&self) -> u64 {
        self.anchor.generation().map_or(0, |it| it.serial())
    }

    /// Its operator installs a rollback, and starts the process again.
    pub(crate) fn install(&mut self, generation: Generation, now: Duration) {
        self.kill();
        self.anchor = Arc::new(MemoryAnchors::new(self.anchor.saved()).rolled_back(generation));
        self.give_word(now);
    }

    /// The same with nobody's word, for a rollback that the others have carried out.
    pub(crate) fn follow(&mut self, generation: Generation) {
        self.kill();
        self.anchor = Arc::new(MemoryAnchors::new(self.anchor.saved()).in_generation(generation));
    }

    /// It counts as unsound until it is next seen to serve.
    pub(crate) fn forget_service(&mut self) {
        (self.has_served, self.has_served_since_reboot) = (false, false);
    }

    pub(super) fn enter_generation(&mut self) {
        let (genesis, own) = (&self.plot.genesis, self.plot.address(self.number));
        let Some(entrance) = enter_generation(genesis, own, &*self.anchor, &mut self.disks.log)
        else {
            return;
        };
        tracing::info!("a disk enters a generation: {entrance:?}");
        (self.tmpfs, self.has_lost_tmpfs) = (SimulatedMemory::default(), true);
        (self.reboots, self.has_served_since_reboot, self.has_been_led) =
            (self.reboots + 1, false, false);
        if entrance == Entrance::SetAside {
            (self.disks.storage, self.memory) = (MemoryDisk::default(), Memory::Lost);
            self.has_old_disk = true;
            self.ail(|_| {});
        }
    }
}
