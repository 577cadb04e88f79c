#![allow(unsafe_code, missing_docs, clippy::all)]
//! exp DIR THREADS PHASE...   a phase is KIND:THREADS:ROUNDS, with l, m or p
use bytes::Bytes;
use coppice_guest::{Claim, Keys, leaf_commitment};
use coppice_openvm::{OpenVmProver, OpenVmVerifier};
use coppice_proof::{State, Transactions};
use coppice_zkvm::{ChildProof, Prover, Verifier, leaf_inputs, merge_inputs};
use std::collections::BTreeMap;
use std::sync::{Barrier, Mutex, OnceLock};
use std::time::{Duration, Instant, SystemTime};
use std::{env, fs, thread};
use tracing_subscriber::{
    Layer,
    layer::{Context, SubscriberExt},
    registry::LookupSpan,
};

#[derive(serde::Deserialize)]
struct PlanFile {
    leaves: Vec<Leaf>,
}
#[derive(serde::Deserialize)]
struct Leaf {
    transactions: usize,
    after: State,
    budget: u64,
    witness: String,
}
static SPANS: Mutex<BTreeMap<&'static str, (u64, Duration)>> = Mutex::new(BTreeMap::new());
struct Timer;
impl<S: tracing::Subscriber + for<'a> LookupSpan<'a>> Layer<S> for Timer {
    fn enabled(&self, m: &tracing::Metadata<'_>, _: Context<'_, S>) -> bool {
        m.is_span() && *m.level() <= tracing::Level::INFO
    }
    fn on_new_span(&self, _: &tracing::span::Attributes<'_>, id: &tracing::Id, c: Context<'_, S>) {
        c.span(id).unwrap().extensions_mut().insert(Instant::now());
    }
    fn on_close(&self, id: tracing::Id, c: Context<'_, S>) {
        let s = c.span(&id).unwrap();
        let t = s.extensions().get::<Instant>().unwrap().elapsed();
        let mut all = SPANS.lock().unwrap();
        let e = all.entry(s.name()).or_default();
        e.0 += 1;
        e.1 += t;
    }
}
fn cpu() -> (f64, f64) {
    let stat = fs::read_to_string("/proc/self/stat").unwrap();
    let v: Vec<f64> = stat.split(' ').skip(13).take(2).map(|it| it.parse().unwrap()).collect();
    (v[0] / 100.0, v[1] / 100.0)
}
fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}
fn main() {
    tracing::subscriber::set_global_default(tracing_subscriber::registry().with(Timer)).unwrap();
    let a: Vec<_> = env::args().skip(1).collect();
    env::set_current_dir(&a[0]).unwrap();
    let n: usize = a[1].parse().unwrap();
    let plan: PlanFile = serde_json::from_slice(&fs::read("plan.json").unwrap()).unwrap();
    let batch = Transactions::decode(fs::read("batch").unwrap().into()).unwrap();
    let mut before = fs::read_to_string("start").unwrap().trim().parse::<State>().unwrap().0.0;
    let key: [u8; 32] = fs::read_to_string("key").unwrap().trim().parse::<State>().unwrap().0.0;
    let verifier = OpenVmVerifier::load();
    let keys = Keys { vm: verifier.vm_key(), leaf: key, merge: verifier.merge_key() };
    let (mut rest, mut leaves) = (batch.iter(), Vec::new());
    for (index, l) in (0..8).zip(plan.leaves) {
        let t = Transactions::new(rest.by_ref().take(l.transactions)).unwrap().bytes().clone();
        let claim = Claim {
            keys,
            index,
            transactions: leaf_commitment(&t),
            before,
            after: l.after.0.0,
            ..Claim::default()
        };
        before = claim.after;
        leaves.push((claim, leaf_inputs(&claim, t, fs::read(l.witness).unwrap().into()), l.budget));
    }
    let (elf, barrier, began, warm) =
        (fs::read("evm.elf").unwrap(), Barrier::new(n), Instant::now(), OnceLock::new());
    thread::scope(|s| {
        for me in 0..n {
            let (a, leaves, elf, barrier, warm, verifier) =
                (&a, &leaves, &elf, &barrier, &warm, &verifier);
            thread::Builder::new().stack_size(8 << 20).spawn_scoped(s, move || lane(move || {
            let prover = OpenVmProver::start().unwrap();
            warm.get_or_init(|| if !env::var("XCOLD").is_ok() { prover.warm_up().unwrap() });
            let (program, _) = prover.load(elf).unwrap();
            let leaf = |i: usize| {
                let (claim, inputs, _) = &leaves[i % leaves.len()];
                let proof = prover.prove_leaf(&program, inputs, &|| false).unwrap();
                verifier.verify(&key, &claim.output(), &proof).unwrap();
                if i < 2 && !fs::exists(format!("proof{i}")).unwrap() { fs::write(format!("proof{i}"), proof).unwrap(); }
            };
            let merge = || {
                let children = [0, 1].map(|i| ChildProof { key, proof: Bytes::from(fs::read(format!("proof{i}")).unwrap()) });
                prover.prove_merge(&merge_inputs(&[leaves[0].0, leaves[1].0], [0; 20]), &children, &|| false).unwrap();
            };
            for phase in &a[2..] {
                let p: Vec<_> = phase.split(':').collect();
                let (threads, rounds): (usize, usize) = (p[1].parse().unwrap(), p[2].parse().unwrap());
                barrier.wait();
                if me == 0 { SPANS.lock().unwrap().clear();
#[cfg(feature = "cuda")]
if let Some(m) = p.get(3) { coppice_openvm::copies::MODE.store(m.parse().unwrap(), std::sync::atomic::Ordering::Relaxed); }
 }
                let (t, c, from) = (Instant::now(), cpu(), now());
                barrier.wait();
                for round in 0..if me < threads { rounds } else { 0 } {
                    match p[0] {
                        "l" => leaf(me + round),
                        "m" => merge(),
                        "x" => drop(prover.execute(&program, &leaves[me].1, leaves[me].2).unwrap()),
                        _ if me % 2 == 0 => { leaf(me + round); merge() }
                        _ => { merge(); leaf(me + round) }
                    }
                }
                barrier.wait();
                if me == 0 {
                    let (k, d) = ((threads * rounds) as f64, cpu());
                    let mut spans: Vec<_> = SPANS.lock().unwrap().iter().map(|(n, v)| (v.1, v.0, *n)).collect();
                    spans.sort(); spans.reverse();
                    let top: Vec<_> = spans.iter().take(22).map(|(t, c, n)| format!("{n}={:.2}/{}", t.as_secs_f64() / k, *c / k as u64)).collect();
                    println!("R {phase} at {:.0}: {:.2} s each, user {:.1} sys {:.1} T {from:.1} {:.1}\n   S {}", began.elapsed().as_secs_f64(), t.elapsed().as_secs_f64() / k, (d.0 - c.0) / k, (d.1 - c.1) / k, now(), top.join(" "));
                }
            }
        })).unwrap();
        }
    });
    std::process::exit(0);
}
fn lane(work: impl FnOnce() + Send) {
    match env::var("XLANE") {
        Ok(n) => rayon_core::ThreadPoolBuilder::new()
            .stack_size(8 << 20)
            .num_threads(n.parse().unwrap())
            .build()
            .unwrap()
            .install(work),
        _ => work(),
    }
}
