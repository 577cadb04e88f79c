//! A real S3 server on loopback: SeaweedFS, where its program `weed` is installed.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use coppice_coordinator::HistoryStoreConfig;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use object_store::ObjectStoreExt;
use tempfile::TempDir;

use crate::{cluster::Port, eventually};

const SERVICES: [&str; 4] = ["s3", "master", "volume", "filer"];
const CREDENTIALS: &str = "access_key_id = \"tester\"\nsecret_access_key = \"only-for-tests\"\n";
const IDENTITIES: &str = r#"{"identities": [{"name": "tester", "actions": ["Admin"],
    "credentials": [{"accessKey": "tester", "secretKey": "only-for-tests"}]}]}"#;

/// Dropping it ends the server and deletes its data.
pub struct S3Server {
    process: Child,
    folder: TempDir,
    /// For each service, its port for HTTP and that for gRPC.
    ports: [[Port; 2]; 4],
}

impl S3Server {
    /// Starts a server with its data under `parent`, and waits until it takes writes. There is none
    /// on a machine without SeaweedFS.
    pub async fn start(parent: &Path) -> Option<S3Server> {
        let folder = tempfile::tempdir_in(parent).expect("a temporary folder");
        fs::write(folder.path().join("credentials.toml"), CREDENTIALS).expect("a disk");
        fs::write(folder.path().join("identities.json"), IDENTITIES).expect("a disk");
        let log = File::create(folder.path().join("log")).expect("a disk");
        let ports = SERVICES.map(|_| [Port::reserve(), Port::reserve()]);

        let mut command = Command::new("weed");
        command.args(["-logtostderr", "server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"]);
        command.args(["-master.telemetry=false", "-master.volumeSizeLimitMB=1000", "-dir=."]);
        command.args([
            "-volume.max=100",
            "-volume.minFreeSpace=0",
            "-filer.localSocket=filer.sock",
        ]);
        command.args(["-s3", "-s3.config=identities.json", "-s3.port.iceberg=0"]);
        command.args(["-s3.localSocket=s3.sock", "-master.peers=none"]);
        for (service, [http, grpc]) in SERVICES.iter().zip(&ports) {
            command.arg(format!("-{service}.port={}", http.address().port()));
            command.arg(format!("-{service}.port.grpc={}", grpc.address().port()));
        }
        // One file of data at a time is enough, and a new server is slow to make more.
        command.env("WEED_MASTER_VOLUME_GROWTH_COPY_1", "1");
        command.current_dir(&folder).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        let process = match command.spawn() {
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            process => process.expect("SeaweedFS starts"),
        };

        let mut server = S3Server { process, folder, ports };
        let client = server.config(0).client().expect("the settings are sound");
        // The first write makes the bucket.
        eventually("SeaweedFS to take a write", async || {
            let ended = server.process.try_wait().expect("it is this process's child");
            let log = server.folder.path().join("log");
            assert!(ended.is_none(), "SeaweedFS has ended: {:?}", fs::read_to_string(log));
            client.put(&"first".into(), "write".into()).await.ok()
        })
        .await;
        Some(server)
    }

    /// A node's settings for this server. They name the credentials, so nothing else is asked for any.
    pub fn config(&self, local_bytes: u64) -> HistoryStoreConfig {
        HistoryStoreConfig {
            url: "s3://history/testbed".into(),
            local_bytes,
            endpoint: Some(format!("http://{}", self.ports[0][0].address())),
            region: None,
            credentials: Some(self.folder.path().join("credentials.toml")),
        }
    }

    /// While the server is frozen it takes connections, and answers nothing.
    pub fn set_frozen(&self, is_frozen: bool) {
        let signal = if is_frozen { Signal::SIGSTOP } else { Signal::SIGCONT };
        kill(Pid::from_raw(self.process.id() as i32), signal).expect("it is running");
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
        for (service, [_, grpc]) in SERVICES.iter().zip(&self.ports) {
            let port = grpc.address().port();
            _ = fs::remove_file(format!("/tmp/seaweedfs-{service}-grpc-{port}.sock"));
        }
    }
}
