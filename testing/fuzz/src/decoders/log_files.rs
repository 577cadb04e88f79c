//! The files in which consensus keeps its log and its snapshot.

use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::{fs, io};

use async_trait::async_trait;
use bytes::Bytes;
use coppice_consensus::*;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::runtime::{Builder, Runtime};

use crate::dice::Dice;

const STATE: &[u8] = b"all that has been applied";

/// Whatever has become of the files, a replica starts or says why not, and takes up no false state.
pub(crate) fn damaged_directory(input: &[u8]) {
    static FILES: LazyLock<Vec<(PathBuf, Vec<u8>)>> = LazyLock::new(files_of_a_real_run);
    let (mut files, mut dice) = (FILES.clone(), Dice(input));
    for _ in 0..=dice.below(3) {
        let file = dice.below(files.len());
        dice.damage(&mut files[file].1);
    }

    let directory = tempfile::tempdir().expect("there is a temporary directory");
    for (name, contents) in files {
        let path = directory.path().join(name);
        fs::create_dir_all(path.parent().expect("it has one")).expect("it has room");
        fs::write(path, contents).expect("it has room");
    }
    runtime().block_on(async {
        if let Ok(replica) = start(directory.path()).await {
            replica.shutdown().await;
        }
    });
}

fn files_of_a_real_run() -> Vec<(PathBuf, Vec<u8>)> {
    let directory = tempfile::tempdir().expect("there is a temporary directory");
    let run = async {
        Disk::open(directory.path()).await?.found(&members()).await?;
        let replica = start(directory.path()).await?;
        replica.ready().await;
        for _ in 0..12 {
            replica.propose(vec![7; 100].into()).await?;
        }
        replica.shutdown().await;
        Ok::<_, BoxError>(files_under(directory.path(), Path::new(""))?)
    };
    runtime().block_on(run).expect("a lone replica works")
}

fn files_under(root: &Path, folder: &Path) -> io::Result<Vec<(PathBuf, Vec<u8>)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(root.join(folder))? {
        let name = folder.join(entry?.file_name());
        if root.join(&name).is_dir() {
            files.extend(files_under(root, &name)?);
        } else {
            files.push((name.clone(), fs::read(root.join(name))?));
        }
    }
    files.sort();
    Ok(files)
}

async fn start(directory: &Path) -> Result<Replica<()>, Fatal> {
    let config = Config { snapshot_after_bytes: 500, ..Config::new(NodeId(0), members(), 1) };
    Replica::start(config, Disk::open(directory).await?, Arc::new(Alone), Alone).await
}

fn members() -> Members {
    [(NodeId(0), "here".into())].into()
}

fn runtime() -> Runtime {
    Builder::new_current_thread().enable_time().build().expect("a runtime can be built")
}

struct Alone;

#[async_trait]
impl Transport for Alone {
    async fn call(&self, _: &Member, _: Lane, _: Bytes) -> io::Result<Bytes> {
        Err(io::ErrorKind::NotConnected.into())
    }
}

#[async_trait]
impl StateMachine for Alone {
    type Response = ();

    async fn apply(&mut self, entries: Vec<Committed>) -> Result<Vec<()>, BoxError> {
        Ok(entries.iter().flat_map(|entry| &entry.commands).map(drop).collect())
    }

    fn capture(&mut self) -> BoxFuture<'static, Result<Bytes, BoxError>> {
        async { Ok(STATE.into()) }.boxed()
    }

    async fn install(&mut self, _: LogIndex, state: Bytes) -> Result<(), BoxError> {
        assert_eq!(state, STATE, "a damaged snapshot was taken up");
        Ok(())
    }
}
