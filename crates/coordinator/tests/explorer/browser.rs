//! Headless Chromium with one tab, driven through the DevTools protocol on a pipe.

use std::env;
use std::process::Stdio;

use coppice_testbed::{PATIENCE, eventually};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::time::timeout;

const FLAGS: [&str; 9] = [
    "--headless",
    "--remote-debugging-pipe",
    "--disable-gpu",
    "--disable-quic",
    "--disable-dev-shm-usage",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
];

pub(crate) struct Browser {
    process: Child,
    commands: ChildStdin,
    replies: BufReader<ChildStdout>,
    serial: u64,
    session: Option<Value>,
    /// Whatever has reached the console, with where it came from.
    complaints: Vec<(String, String)>,
    folder: TempDir,
}

impl Browser {
    /// Starts `chromium`, or the program that `CHROMIUM` names. CI installs it. Elsewhere,
    /// `cargo xtask check` says if it is missing.
    pub(crate) async fn open() -> Option<Browser> {
        let program = env::var_os("CHROMIUM").unwrap_or("chromium".into());
        if Command::new(&program).arg("--version").output().await.is_err() {
            assert!(env::var_os("CI").is_none(), "CI must install Chromium");
            eprintln!("not run, since Chromium is not installed");
            return None;
        }
        let folder = tempfile::tempdir().unwrap();
        // It listens on descriptor 3 and speaks on 4. As root it will not start with its sandbox.
        let script = r#"[ "$(id -u)" = 0 ] && set -- "$@" --no-sandbox; exec "$@" 3<&0 4>&1 >&2"#;
        let mut command = Command::new("sh");
        command.args(["-c", script, "sh"]).arg(program).args(FLAGS);
        command.arg(format!("--user-data-dir={}", folder.path().display()));
        command.env("TMPDIR", folder.path()).kill_on_drop(true);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut process = command.spawn().unwrap();
        let mut browser = Browser {
            commands: process.stdin.take().unwrap(),
            replies: BufReader::new(process.stdout.take().unwrap()),
            process,
            serial: 0,
            session: None,
            complaints: Vec::new(),
            folder,
        };
        let downloads = json!({ "behavior": "allow", "downloadPath": browser.folder.path() });
        browser.call("Browser.setDownloadBehavior", downloads).await;
        let tab = browser.call("Target.createTarget", json!({ "url": "about:blank" })).await;
        let tab = json!({ "targetId": tab["targetId"], "flatten": true });
        browser.session =
            Some(browser.call("Target.attachToTarget", tab).await["sessionId"].take());
        for method in ["Log.enable", "Runtime.enable"] {
            browser.call(method, json!({})).await;
        }
        browser.resize(1280).await;
        Some(browser)
    }

    async fn call(&mut self, method: &str, params: Value) -> Value {
        self.serial += 1;
        let mut command = json!({ "id": self.serial, "method": method, "params": params });
        if let Some(session) = &self.session {
            command["sessionId"] = session.clone();
        }
        self.commands.write_all(format!("{command}\0").as_bytes()).await.unwrap();
        loop {
            let mut bytes = Vec::new();
            let read = timeout(PATIENCE, self.replies.read_until(0, &mut bytes)).await;
            assert!(matches!(read, Ok(Ok(1..))), "Chromium did not answer {method}");
            let mut reply: Value = serde_json::from_slice(&bytes[..bytes.len() - 1]).unwrap();
            let source = match reply["method"].as_str() {
                None if reply["id"] == self.serial => return reply["result"].take(),
                Some("Log.entryAdded") => reply["params"]["entry"]["source"].as_str().unwrap(),
                Some("Runtime.exceptionThrown" | "Runtime.consoleAPICalled") => "script",
                _ => continue,
            };
            self.complaints.push((source.into(), reply["params"].to_string()));
        }
    }

    /// The value of some JavaScript, or null if it throws.
    pub(crate) async fn evaluate(&mut self, expression: &str) -> Value {
        let params =
            json!({ "expression": expression, "returnByValue": true, "userGesture": true });
        self.call("Runtime.evaluate", params).await["result"]["value"].take()
    }

    pub(crate) async fn go(&mut self, url: &str) {
        self.call("Page.navigate", json!({ "url": url })).await;
    }

    pub(crate) async fn resize(&mut self, width: u32) {
        let screen =
            json!({ "width": width, "height": 900, "deviceScaleFactor": 1, "mobile": false });
        self.call("Emulation.setDeviceMetricsOverride", screen).await;
    }

    pub(crate) async fn until(&mut self, condition: &str) {
        let probe = async || {
            let holds = self.evaluate(condition).await == true;
            assert!(self.complaints.iter().all(|it| it.0 == "network"), "{:?}", self.complaints);
            holds.then_some(())
        };
        eventually(condition, probe).await;
    }

    /// Waits for an element that matches `selector` and has `text` in it.
    pub(crate) async fn sees(&mut self, selector: &str, text: &str) {
        self.until(&format!("Boolean({})", find(selector, text))).await;
    }

    /// Waits until exactly so many elements match `selector`.
    pub(crate) async fn counts(&mut self, selector: &str, count: usize) {
        self.until(&format!("document.querySelectorAll({}).length == {count}", json!(selector)))
            .await;
    }

    pub(crate) async fn follows(&mut self, selector: &str, text: &str) {
        self.until(&format!("{}.click(), true", find(selector, text))).await;
    }

    /// Clicks with the mouse, on the middle of what matches `selector`.
    pub(crate) async fn clicks(&mut self, selector: &str) {
        let place = format!("{}.getBoundingClientRect().toJSON()", find(selector, ""));
        let place = self.evaluate(&place).await;
        let middle =
            |a: &str, b: &str| (place[a].as_f64().unwrap() + place[b].as_f64().unwrap()) / 2.0;
        let (x, y) = (middle("left", "right"), middle("top", "bottom"));
        for kind in ["mouseMoved", "mousePressed", "mouseReleased"] {
            let event = json!({ "type": kind, "x": x, "y": y, "button": "left", "clickCount": 1 });
            self.call("Input.dispatchMouseEvent", event).await;
        }
    }

    pub(crate) async fn searches(&mut self, text: &str) {
        self.clicks("#search input").await;
        self.call("Input.insertText", json!({ "text": text })).await;
        self.presses("Enter").await;
    }

    pub(crate) async fn presses(&mut self, key: &str) {
        let text = if key == "Enter" { "\r" } else { "" };
        let event = json!({ "type": "keyDown", "key": key, "text": text });
        self.call("Input.dispatchKeyEvent", event).await;
    }

    /// Waits for a download with this name.
    pub(crate) async fn downloaded(&self, name: &str) -> Vec<u8> {
        eventually(name, async || std::fs::read(self.folder.path().join(name)).ok()).await
    }

    /// Chromium logs every request that fails, which some must while a coordinator is down.
    pub(crate) async fn forgive_failed_requests(&mut self) {
        self.evaluate("true").await;
        self.complaints.retain(|(source, _)| source != "network");
    }

    /// Demands that nothing has reached the console, and shuts down before the profile is deleted.
    pub(crate) async fn close(mut self) {
        self.evaluate("true").await;
        assert_eq!(self.complaints, []);
        drop(self.commands);
        let _ = timeout(PATIENCE, self.process.wait()).await;
    }
}

fn find(selector: &str, text: &str) -> String {
    let all = format!("[...document.querySelectorAll({})]", json!(selector));
    format!("{all}.find(element => element.textContent.includes({}))", json!(text))
}
