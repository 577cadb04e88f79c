//! Honest leases that are open or in doubt at a switch cost no bond, a staller's does, and hot keys go
//! on working.
//!
//! An honest proof comes in time to three nodes of five, each while it is cut off. One then loses its
//! disk, and one goes down. Before the third is back, the prover changes its hot key, so the others never
//! take the proof. The lease has expired, and is in doubt, at the switch.
//! It is slashed if the switch loses that one receipt, or lets either of the other two deny.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppice_client::Signer;
use coppice_lab::live::Mesh;
use coppice_market::{Assignment, Blob, Claim, Instruction, LeaseId, LeaseOutcome, LeaseTime};
use coppice_protocol::{AttemptsQuery, Key};
use tokio::time::timeout;

use crate::case::LATEST;
use crate::network::{Node, route_through_a_mesh};
use crate::steps::UPGRADE;
use crate::terminal::{Terminal, wait_for};
use crate::trio::{FAUCET, SPEEDUP, Setup, agree, hold_a_lease, signer, wait_until_serving};

const NODES: u16 = 5;
const WIPED: usize = 2;
const HOLDER: usize = 3;
const ABSENT: usize = 4;
/// For a node that is cut off to read a short proof. It cannot answer.
const UPLOAD: Duration = Duration::from_secs(3);

pub(crate) async fn play(setup: &Setup<'_>) -> Result<()> {
    let (&Setup { narrator, .. }, mut scene) = (setup, Scene::new(setup).await?);
    let oak = scene.authorize("oak").await?;
    scene.run("batch submit --rollup short batch.txt").await?;
    let (doubted, expiry) = hold_a_lease(&oak).await?;
    scene.lose_track_of_a_proof(&oak, &doubted).await?;
    let elm = scene.authorize("elm").await?;
    scene.cut_off(&[]);
    let slash_delay = elm.client().genesis().await?.rules.slash_delay;
    let now = elm.client().market().await?.lease_time;
    ensure!(now < expiry, "not staged: the faults have outlasted the lease");
    scene.run("batch submit --rollup long batch.txt").await?;
    let (open, _) = hold_a_lease(&elm).await?;
    ensure!(open.lease.job != doubted.lease.job, "not staged: both leases are for one job");
    scene.wait_until(expiry + slash_delay.scaled(3, 1)).await?;
    let stalled = scene.stall().await?;
    let outcome = scene.outcome(doubted.lease).await?;
    ensure!(outcome.is_none(), "not staged: the lease has ended before the switch, as {outcome:?}");

    agree(&scene.nodes, &scene.latest, UPGRADE).await?;
    wait_until_serving(&scene.nodes[..ABSENT], LATEST).await?;
    let outcome = scene.outcome(stalled).await?;
    ensure!(outcome.is_none(), "the switch has ended the staller's lease, as {outcome:?}");
    let won = elm.deliver(&open, scene.prove(&open).await?.into()).await?;
    ensure!(matches!(won, LeaseOutcome::Won { .. }), "the open lease ended as {won:?}");
    let outcome = scene.outcome(doubted.lease).await?;
    ensure!(outcome.is_none(), "the lease in doubt has ended too soon, as {outcome:?}");

    scene.nodes[ABSENT].start(&scene.latest).await?;
    let outcome = wait_for("the doubt's end", async || scene.outcome(doubted.lease).await).await?;
    let is_fair = matches!(outcome, LeaseOutcome::Won { .. } | LeaseOutcome::Excused);
    ensure!(is_fair, "the lease in doubt ended as {outcome:?}");
    scene.check_revocation(&elm).await?;
    let stall = wait_for("the staller's slash", async || scene.outcome(stalled).await).await?;
    let is_slashed = matches!(stall, LeaseOutcome::Expired { slashed } if slashed.0 > 0);
    ensure!(is_slashed, "the staller's lease ended as {stall:?}");
    let audit = scene.run("audit --full --json").await?;
    ensure!(audit.contains(r#""slashes":1"#), "not only the staller was slashed: {audit}");
    narrator.say(&format!("passed: the open lease was won, and the one in doubt is {outcome:?}"));
    Ok(())
}

struct Scene {
    nodes: Vec<Node>,
    mesh: Mesh,
    user: Terminal,
    latest: PathBuf,
    /// The prover's own key.
    owner: Signer,
}

impl Scene {
    /// A network that is about to switch, with two rollups and a staked account.
    async fn new(setup: &Setup<'_>) -> Result<Scene> {
        let Setup { founder, latest, .. } = setup;
        // In milliseconds. On a starved machine too, a lease outlasts a node's repair, and the doubt,
        // which lasts 60 slash delays, outlasts the switch.
        let rules = toml::toml! { speedup = SPEEDUP lease_allowance = 90_000 slash_delay = 2_000 offer_lifetime = 60_000 };
        let (mut nodes, user) = setup.launch(NODES, rules).await?;
        fs::write(user.home.join("batch.txt"), "a\n")?;
        for line in [
            "wallet new",
            "wallet faucet",
            "stake deposit 50000000",
            "rollup register long --system stand-in --depth 0 --window 23h --leaf-work 50m",
            "rollup register short --system stand-in --depth 0 --window 23h --leaf-work 10s",
        ] {
            user.run(founder, line).await?;
        }
        let mesh = route_through_a_mesh(&nodes, |number| setup.ports(number).1).await?;
        setup.install(&mut nodes).await?;
        let owner = signer(&user, &nodes[0])?;
        Ok(Scene { nodes, mesh, user, latest: latest.clone(), owner })
    }

    async fn run(&self, line: &str) -> Result<String> {
        self.user.run(&self.latest, line).await
    }

    /// Replaces the account's hot key with a new one, for this `machine`.
    async fn authorize(&self, machine: &str) -> Result<Signer> {
        let (Self { owner, .. }, key) = (self, Key::random());
        owner.order(Instruction::Authorize(Some(key.address()))).await?;
        let signer = Signer::with_hot_key(owner.client().clone(), owner.account(), key);
        Ok(signer.on_machine(Some(machine.parse()?)))
    }

    /// Has another prover claim a short lease, which it never proves.
    async fn stall(&self) -> Result<LeaseId> {
        let staller = Signer::new(self.owner.client().clone(), Key::random());
        staller.order(Instruction::Faucet).await?;
        staller.order(Instruction::Stake(FAUCET.scaled(1, 2))).await?;
        self.run("batch submit --rollup short batch.txt").await?;
        Ok(hold_a_lease(&staller).await?.0.lease)
    }

    /// At most two nodes have failed at any time. The holder stays cut off.
    async fn lose_track_of_a_proof(&mut self, key: &Signer, job: &Assignment) -> Result<()> {
        self.leave_proof(key, job, HOLDER).await?;
        self.leave_proof(key, job, WIPED).await?;
        self.wipe().await?;
        self.leave_proof(key, job, ABSENT).await?;
        self.nodes[ABSENT].kill();
        Ok(())
    }

    /// Has a node lose its disk and repair, while the holder is cut off.
    async fn wipe(&mut self) -> Result<()> {
        self.nodes[WIPED].kill();
        self.nodes[WIPED].terminal.shell("rm -r data").await?;
        self.cut_off(&[HOLDER]);
        self.nodes[WIPED].start(&self.latest).await?;
        let is_whole = async || {
            Ok(self.nodes[WIPED].status().await.filter(|it| it.ready && it.repairing.is_none()))
        };
        wait_for("the repair", is_whole).await?;
        Ok(())
    }

    async fn leave_proof(&self, key: &Signer, job: &Assignment, node: usize) -> Result<()> {
        let (proof, client) = (self.prove(job).await?, &self.nodes[node].client);
        let delivery = key.sign(Claim::from(job).deliver(Blob::of(&proof))).await?;
        // After this read, the node knows of the claim.
        client.market().await?;
        self.cut_off(&[HOLDER, node]);
        let answer = timeout(UPLOAD, client.deliver(&delivery, proof.into())).await;
        ensure!(answer.is_err(), "a node that is cut off has answered {answer:?}");
        Ok(())
    }

    fn cut_off(&self, nodes: &[usize]) {
        self.mesh.reach(|from, to| !nodes.contains(&from) && !nodes.contains(&to));
    }

    /// The machine that `key` announced before the switch is in service until that key is revoked.
    async fn check_revocation(&self, key: &Signer) -> Result<()> {
        let slots = async || {
            anyhow::Ok(key.client().machine(key.machine()).await?.map_or(0, |it| it.slots))
        };
        ensure!(slots().await? > 0, "the switch has stopped a hot key's machine");
        self.owner.order(Instruction::Authorize(None)).await?;
        ensure!(slots().await? == 0, "a revoked key's machine is still in service");
        Ok(())
    }

    async fn prove(&self, Assignment { task, lease, .. }: &Assignment) -> Result<Vec<u8>> {
        let client = self.owner.client();
        let input = client.inputs(lease.job).await?.leaf_input(None).context("it is no leaf")?;
        let systems = client.genesis().await?.systems();
        Ok(systems.get(task.profile.system)?.prove_leaf(task, &input, &|| false)?.into())
    }

    async fn outcome(&self, lease: LeaseId) -> Result<Option<LeaseOutcome>> {
        let page = self.owner.client().attempts(AttemptsQuery { job: lease.job, from: 0 }).await?;
        Ok(page.ended.into_iter().find(|it| it.lease == lease).map(|it| it.outcome))
    }

    async fn wait_until(&self, time: LeaseTime) -> Result<()> {
        let client = self.owner.client();
        let has_come = async || Ok((client.market().await?.lease_time >= time).then_some(()));
        wait_for("the time of the slash", has_come).await
    }
}
