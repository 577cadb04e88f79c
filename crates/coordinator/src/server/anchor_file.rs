//! The trust anchor's file, which is outside the data directory, and the files beside it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use coppice_market::{Proposal, Timestamp};
use coppice_proof::{Digest, MachineName};
use coppice_protocol::durable::is_machine_fault;
use coppice_protocol::{Anchor, Generation, GenesisFile, Malformed, Promotion, Rollback};
use parking_lot::Mutex;

use super::stamp_file::StampFile;
use crate::machine::{AnchorStore, Stamp, SystemClock, WallClock};
use crate::{Config, NodeError};

/// These take the place of the extension in the name of the anchor's file.
const FOREWARNING: &str = "forewarning.toml";
pub(super) const GENERATION: &str = "generation.toml";
/// An empty file: see [`AnchorStore::awaits_entry`].
pub(super) const AWAITS_ENTRY: &str = "awaits-entry";
const OVERRULED: &str = "overruled";
const PROMOTIONS: [&str; 2] = ["promotion.toml", "last-promotion.toml"];
pub(super) const ROLLBACK: &str = "rollback.toml";
const WORKERS: &str = "workers";
pub(super) const REVOKED: &str = "revoked-workers";
/// Those that a backup keeps. The others are an operator's word for one disk.
pub(super) const LASTING: [&str; 8] =
    [FOREWARNING, GENERATION, OVERRULED, PROMOTIONS[0], PROMOTIONS[1], ROLLBACK, WORKERS, REVOKED];

pub(super) struct AnchorFile {
    path: PathBuf,
    pub(super) stamp: StampFile,
    saved: Mutex<Anchor>,
    overruled: BTreeSet<Digest>,
    promotions: Mutex<Vec<Promotion>>,
    forewarning: Mutex<Option<Proposal>>,
    rollback: Option<Rollback>,
    generation: Option<Generation>,
    awaits_entry: AtomicBool,
    workers: Mutex<BTreeMap<MachineName, String>>,
}

impl AnchorFile {
    /// A missing file is never taken to mean the founders, whose keys may all have been stolen.
    pub(super) fn open(config: &Config, genesis: &GenesisFile) -> Result<AnchorFile, NodeError> {
        let path = locate(config)?;
        let anchor = read(&path, genesis)?.ok_or_else(|| NodeError::NoAnchor(path.clone()))?;
        let overruled = read_beside(&path, OVERRULED, |text| {
            let digests: Result<BTreeSet<Digest>, _> = text.lines().map(str::parse).collect();
            digests.map_err(|_| Malformed::new("a line is not a digest"))
        })?;
        let overruled = overruled.unwrap_or_default();
        let promotions = PROMOTIONS.map(|name| read_beside(&path, name, Promotion::from_toml));
        let promotions = promotions.into_iter().filter_map(Result::transpose);
        let promotions = promotions.collect::<Result<Vec<_>, _>>()?.into();
        let forewarning = read_beside(&path, FOREWARNING, |text| {
            toml::from_str::<Proposal>(text).map_err(|error| Malformed::new(error.message()))
        })?;
        let workers = read_workers(&path).into();
        let rollback = read_beside(&path, ROLLBACK, |text| {
            let rollback = Rollback::from_toml(text)?;
            check_rollback(&rollback, &anchor).map(|()| rollback)
        })?;
        let generation = read_beside(&path, GENERATION, |it| Generation::from_toml(it, genesis))?;
        let awaits_entry = path.with_extension(AWAITS_ENTRY).exists().into();
        // A folder that cannot be written is better found now than at the next change of members.
        let draft = draft(&path);
        match File::create(&draft).and_then(|_| fs::remove_file(&draft)) {
            Err(error) if error.kind() != ErrorKind::StorageFull => Err(failed(&path, error)),
            _ => {
                let (stamp, saved) = (StampFile::of(&path, &config.data_dir), anchor.into());
                Ok(AnchorFile {
                    path,
                    stamp,
                    saved,
                    overruled,
                    promotions,
                    forewarning: forewarning.into(),
                    rollback,
                    generation,
                    awaits_entry,
                    workers,
                })
            }
        }
    }
}

#[async_trait]
impl AnchorStore for AnchorFile {
    fn saved(&self) -> Anchor {
        self.saved.lock().clone()
    }

    async fn save(&self, anchor: &Anchor) -> io::Result<()> {
        let (path, text) = (self.path.clone(), anchor.to_toml());
        tokio::task::spawn_blocking(move || write(&path, &text)).await??;
        self.saved.lock().clone_from(anchor);
        Ok(())
    }

    async fn save_stamped(&self, anchor: &Anchor) -> io::Result<()> {
        let (path, stamp, text) = (self.path.clone(), self.stamp.clone(), anchor.to_toml());
        let replace = move || {
            write_draft(&path, &text)?;
            stamp.pass_to(&draft(&path), || put_draft(&path))
        };
        tokio::task::spawn_blocking(replace).await??;
        self.saved.lock().clone_from(anchor);
        Ok(())
    }

    async fn read_stamp(&self) -> Stamp {
        let stamp = self.stamp.clone();
        tokio::task::spawn_blocking(move || stamp.read()).await.unwrap_or(StampFile::UNREADABLE)
    }

    async fn stamp(&self, word: Option<Timestamp>) -> io::Result<()> {
        let stamp = self.stamp.clone();
        tokio::task::spawn_blocking(move || stamp.make(word)).await?
    }

    fn overruled(&self) -> BTreeSet<Digest> {
        self.overruled.clone()
    }

    fn promotions(&self) -> Vec<Promotion> {
        self.promotions.lock().clone()
    }

    async fn save_promotions(&self, promotions: &[Promotion]) -> io::Result<()> {
        for (name, promotion) in PROMOTIONS.iter().zip(promotions) {
            let path = self.path.with_extension(name);
            let text = promotion.to_toml().map_err(io::Error::other)?;
            tokio::task::spawn_blocking(move || write(&path, &text)).await??;
        }
        *self.promotions.lock() = promotions.to_vec();
        Ok(())
    }

    fn forewarning(&self) -> Option<Proposal> {
        self.forewarning.lock().clone()
    }

    async fn save_forewarning(&self, growth: Option<&Proposal>) -> io::Result<()> {
        let path = self.path.with_extension(FOREWARNING);
        let text = growth.map(toml::to_string).transpose().map_err(io::Error::other)?;
        let replace = move || text.map_or_else(|| fs::remove_file(&path), |it| write(&path, &it));
        tokio::task::spawn_blocking(replace).await??;
        *self.forewarning.lock() = growth.cloned();
        Ok(())
    }

    fn generation(&self) -> Option<Generation> {
        self.generation.clone()
    }

    fn awaits_entry(&self) -> bool {
        self.awaits_entry.load(Relaxed)
    }

    async fn note_entry(&self) -> io::Result<()> {
        let path = self.path.with_extension(AWAITS_ENTRY);
        if self.awaits_entry() {
            tokio::task::spawn_blocking(move || remove(&path)).await??;
        }
        self.awaits_entry.store(false, Relaxed);
        Ok(())
    }

    fn rollback(&self) -> Option<Rollback> {
        self.rollback.clone()
    }

    fn workers(&self) -> BTreeMap<MachineName, String> {
        self.workers.lock().clone()
    }

    async fn save_workers(&self, roll: &BTreeMap<MachineName, String>) -> io::Result<()> {
        let path = self.path.with_extension(WORKERS);
        let text: String = roll.iter().map(|(name, at)| format!("{name} {at}") + "\n").collect();
        tokio::task::spawn_blocking(move || write(&path, &text)).await??;
        self.workers.lock().clone_from(roll);
        Ok(())
    }
}

/// A damaged list stops no node, since each worker is listed again when it links.
fn read_workers(anchor: &Path) -> BTreeMap<MachineName, String> {
    let bytes = fs::read(anchor.with_extension(WORKERS)).unwrap_or_default();
    let parse = |line: &str| {
        // A name may have spaces, and a place has none.
        let (name, place) = line.rsplit_once(' ').unwrap_or((line, ""));
        Some((name.parse().ok()?, place.into()))
    };
    String::from_utf8_lossy(&bytes).lines().filter_map(parse).collect()
}

fn check_rollback(rollback: &Rollback, anchor: &Anchor) -> Result<(), Malformed> {
    let is_sound = rollback.fits(anchor) && rollback.is_agreed();
    let flaw = "no majority of an era in the trust anchor has signed it";
    is_sound.then_some(()).ok_or_else(|| Malformed::new(flaw))
}

pub(super) fn read_beside<T>(
    anchor: &Path,
    extension: &str,
    parse: impl FnOnce(&str) -> Result<T, Malformed>,
) -> Result<Option<T>, NodeError> {
    let path = anchor.with_extension(extension);
    let read = match fs::read_to_string(&path) {
        Ok(text) => parse(&text).map(Some).map_err(|flaw| flaw.to_string()),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(cause) if is_machine_fault(&cause) => return Err(NodeError::Io { path, cause }),
        Err(error) => Err(error.to_string()),
    };
    read.map_err(|reason| NodeError::UnusableProof { path, reason })
}

/// Gives the node with this `config` its trust anchor, and says where the file is. An anchor that
/// is there already is replaced only by one that continues it.
pub fn set_anchor(config: &Config, anchor: &Anchor) -> Result<PathBuf, NodeError> {
    let (path, genesis) = (locate(config)?, GenesisFile::load(&config.genesis)?);
    let text = anchor.to_toml();
    Anchor::from_toml(&text, &genesis).map_err(|flaw| unusable(&path, flaw))?;
    if read(&path, &genesis)?.is_some_and(|held| held.advanced_to(&anchor.membership()).is_none()) {
        return Err(NodeError::AnchorConflict(path));
    }
    write(&path, &text).map_err(|error| failed(&path, error))?;
    Ok(path)
}

/// Gives the operator's word that the network has not gone on since the disk of the node with this `config`,
/// and gives its trust anchor. The word holds for an hour, or until the node serves or the machine reboots.
pub fn stamp_anchor(config: &Config) -> Result<Anchor, NodeError> {
    let (path, anchor) = (locate(config)?, saved_anchor(config)?);
    let now = SystemClock { offset_file: config.clock_offset_file.clone() }.now();
    StampFile::of(&path, &config.data_dir).make(Some(now)).map_err(|error| failed(&path, error))?;
    Ok(anchor)
}

/// The trust anchor of the node with this `config`.
pub fn saved_anchor(config: &Config) -> Result<Anchor, NodeError> {
    let (path, genesis) = (locate(config)?, GenesisFile::load(&config.genesis)?);
    read(&path, &genesis)?.ok_or(NodeError::NoAnchor(path))
}

pub(super) fn locate(config: &Config) -> Result<PathBuf, NodeError> {
    let absolute = |path: &Path| std::path::absolute(path).map_err(|error| unusable(path, error));
    let data_dir: PathBuf = absolute(&config.data_dir)?.components().collect();
    let path = match &config.anchor {
        Some(path) => absolute(path)?,
        None => data_dir.with_added_extension("anchor.toml"),
    };
    match path.starts_with(&data_dir) {
        true => Err(unusable(&path, "it is in the data directory, and would be lost with it")),
        false => Ok(path),
    }
}

fn read(path: &Path, genesis: &GenesisFile) -> Result<Option<Anchor>, NodeError> {
    match fs::read_to_string(path) {
        Ok(text) => {
            Anchor::from_toml(&text, genesis).map(Some).map_err(|flaw| unusable(path, flaw))
        }
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(failed(path, error)),
    }
}

/// Deletes a file durably, if it is there.
pub(super) fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => File::open(folder(path))?.sync_all(),
    }
}

pub(super) fn write(path: &Path, text: &str) -> io::Result<()> {
    write_draft(path, text)?;
    put_draft(path)
}

fn write_draft(path: &Path, text: &str) -> io::Result<()> {
    fs::create_dir_all(folder(path))?;
    let mut file = File::create(draft(path))?;
    file.write_all(text.as_bytes())?;
    file.sync_all()
}

fn put_draft(path: &Path) -> io::Result<()> {
    fs::rename(draft(path), path)?;
    File::open(folder(path))?.sync_all()
}

fn folder(path: &Path) -> &Path {
    path.parent().expect("an absolute path to a file has a folder")
}

fn draft(path: &Path) -> PathBuf {
    path.with_added_extension("new")
}

fn failed(path: &Path, cause: io::Error) -> NodeError {
    match is_machine_fault(&cause) {
        true => NodeError::Io { path: path.into(), cause },
        false => unusable(path, cause),
    }
}

fn unusable(path: &Path, reason: impl ToString) -> NodeError {
    NodeError::UnusableAnchor { path: path.into(), reason: reason.to_string() }
}

#[cfg(test)]
mod tests {
    use coppice_protocol::{Key, Member};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// A founder's config, with its anchor set, and the anchor's file.
    fn founder(folder: &Path) -> (Config, GenesisFile, PathBuf) {
        let address = Key::from_seed(b"oak").address();
        let member = Member { address, rpc_url: "http://oak:1".into(), peer: "oak:2".into() };
        let (genesis, unused) =
            (GenesisFile::new("lone", vec![member]), "127.0.0.1:0".parse().unwrap());
        let config =
            Config::new(folder.join("data"), "".into(), folder.join("genesis"), unused, unused);
        fs::write(&config.genesis, genesis.to_toml()).unwrap();
        let path = set_anchor(&config, &Anchor::of_founders(&genesis)).unwrap();
        (config, genesis, path)
    }

    #[tokio::test]
    async fn a_promotion_outlasts_a_restart_and_a_damaged_one_is_refused_by_its_name() {
        let folder = tempfile::tempdir().unwrap();
        let (config, genesis, path) = founder(folder.path());
        let file = AnchorFile::open(&config, &genesis).unwrap();
        let proposal = file.saved().membership().propose(genesis.coordinators.clone());
        let (key, stage) = (Key::from_seed(b"oak"), coppice_market::Stage::Learning);
        let word = coppice_protocol::log::endorse(&key, genesis.id(), proposal.digest(), stage);
        let promotion = Promotion { proposal, endorsements: vec![word] };
        let mut promotions = [promotion.clone(), promotion];
        promotions[1].proposal.serial += 1;
        file.save_promotions(&promotions).await.unwrap();
        let read = || AnchorFile::open(&config, &genesis).map(|file| file.promotions());
        assert_eq!(read().unwrap(), promotions);

        let path = path.with_extension(PROMOTIONS[0]);
        let sound = fs::read(&path).unwrap();
        for place in 0..sound.len() {
            let mut flipped = sound.clone();
            flipped[place] ^= 1;
            fs::write(&path, flipped).unwrap();
            match read() {
                Ok(read) => assert_eq!(read, promotions),
                Err(error) => assert!(error.to_string().contains(PROMOTIONS[0]), "{error}"),
            }
        }
    }

    #[test]
    fn the_changes_that_the_previous_release_overruled_are_still_read() {
        let folder = tempfile::tempdir().unwrap();
        let (config, genesis, path) = founder(folder.path());
        let changes = [1_u8, 2].map(|it| Digest::of_value("proposal", &it));
        fs::write(path.with_extension(OVERRULED), format!("{}\n{}\n", changes[0], changes[1]))
            .unwrap();
        assert_eq!(AnchorFile::open(&config, &genesis).unwrap().overruled(), changes.into());
    }

    #[tokio::test]
    async fn the_names_of_workers_outlast_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let (config, genesis, _) = founder(folder.path());
        let names = BTreeMap::from(
            [("oak", "oak:1"), ("old ash", "ash:1"), ("old elm", "")]
                .map(|(name, place)| (name.parse().unwrap(), place.to_owned())),
        );
        AnchorFile::open(&config, &genesis).unwrap().save_workers(&names).await.unwrap();
        assert_eq!(AnchorFile::open(&config, &genesis).unwrap().workers(), names);
    }

    /// Only the draft ever has bytes that are not synced.
    #[test]
    fn a_thousand_power_cuts_during_a_save_leave_the_anchor_as_it_was() {
        let (folder, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(0));
        let (config, genesis, path) = founder(folder.path());
        for _ in 0..1000 {
            fs::copy(&path, draft(&path)).unwrap();
            coppice_testbed::tear(&draft(&path), 0, &mut random);
            let saved = AnchorFile::open(&config, &genesis).unwrap().saved();
            assert_eq!(saved, Anchor::of_founders(&genesis));
        }
    }

    #[test]
    fn damage_to_the_anchor_changes_nothing_or_is_refused_by_its_name() {
        let (folder, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(0));
        let (config, genesis, path) = founder(folder.path());
        let check = || match AnchorFile::open(&config, &genesis) {
            Ok(file) => assert_eq!(file.saved(), Anchor::of_founders(&genesis)),
            Err(error) => assert!(error.to_string().contains(path.to_str().unwrap()), "{error}"),
        };
        let sound = fs::read(&path).unwrap();
        for place in 0..sound.len() {
            let mut flipped = sound.clone();
            flipped[place] ^= 1 << random.random_range(0..8);
            for damaged in [&flipped, &sound[..place]] {
                fs::write(&path, damaged).unwrap();
                check();
            }
        }
        fs::remove_file(&path).unwrap();
        check();
    }
}
