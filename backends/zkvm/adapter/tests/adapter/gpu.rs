//! A build for a GPU, whose faults in loading and proving are played by the stand-in's programs.

use std::fmt::Debug;

use coppice_guest::keccak256;
use coppice_proof::{Digest, ProofSystem, ProveError, Settings, State};
use serde_json::{Value, json};

use crate::rollup::Rollup;
use crate::{assert_rejected, this};

pub(crate) const TESTS: &[fn()] = &[
    a_sound_gpu_proves_the_sample,
    a_full_gpu_is_out_of_memory,
    a_spoilt_gpu_blames_no_program,
    a_key_to_register_comes_from_the_cpu,
    the_cpu_still_rejects_a_bad_leaf,
    the_backend_lists_its_gpus,
    more_jobs_than_the_first_gpu_holds_are_refused,
];

fn a_sound_gpu_proves_the_sample() {
    let mut rollup = Rollup::on_gpu("behave", 4);
    rollup.system.warm_up().unwrap();
    rollup.batch = rollup.system.sample(4).unwrap().unwrap();
    rollup.check_final(&rollup.batch.transactions, &rollup.final_proof().unwrap()).unwrap();
}

fn a_full_gpu_is_out_of_memory() {
    assert_unable(Rollup::on_gpu("run out early", 1).execute(), "out of memory");
    assert_unable(Rollup::on_gpu("run out late", 1).final_proof(), "out of memory");
}

fn a_spoilt_gpu_blames_no_program() {
    for program in ["abort early", "spoil the key"] {
        assert_unable(Rollup::on_gpu(program, 1).execute(), "the CPU loads this program");
    }
    for program in ["fail late", "abort late", "spoil the proof"] {
        assert_unable(Rollup::on_gpu(program, 1).final_proof(), "the GPU did not prove the leaf");
    }
}

fn a_key_to_register_comes_from_the_cpu() {
    let Rollup { system, batch, .. } = Rollup::on_gpu("spoil the key", 1);
    let key = system.program_key(&batch.program.unwrap(), &|| false).unwrap();
    assert_eq!(key[..], keccak256(b"spoil the key"));
}

fn the_cpu_still_rejects_a_bad_leaf() {
    assert_rejected(Rollup::on_gpu("be no program", 1).execute(), "cannot be loaded");
    assert_rejected(Rollup::on_gpu("spin", 1).execute(), "of CPU time");

    let honest = || Rollup::on_gpu("behave", 1);
    let false_end = honest().restated(|leaf| leaf.after = Some(State(Digest::ZERO)));
    assert_rejected(false_end.execute(), "end state is wrong");
    let mut false_key = honest();
    let program = false_key.batch.settings.program().unwrap();
    false_key.batch.settings = Settings::with_program(program, &[7; 32]).unwrap();
    assert_rejected(false_key.execute(), "another program's key");
}

fn the_backend_lists_its_gpus() {
    let listed: Value =
        serde_json::from_slice(&this().arg("gpus").output().unwrap().stdout).unwrap();
    let card = |id, jobs| json!({ "id": id, "name": "Card", "memory_mib": 9, "jobs": jobs });
    assert_eq!(listed, json!([card("GPU-2", 2), card("GPU-5", 5)]));
    let capped = this().args(["--jobs", "3", "gpus"]).output().unwrap().stdout;
    let capped: Value = serde_json::from_slice(&capped).unwrap();
    assert_eq!(capped, json!([card("GPU-2", 2), card("GPU-5", 3)]));
}

fn more_jobs_than_the_first_gpu_holds_are_refused() {
    let serve = |jobs| this().args(["--jobs", jobs]).output().unwrap();
    assert!(serve("2").status.success());
    let refused = serve("3");
    assert!(!refused.status.success());
    assert_eq!(refused.stderr, b"error: --jobs is 3, and the Card has memory for 2\n");
}

#[track_caller]
fn assert_unable(answer: Result<impl Debug, ProveError>, reason: &str) {
    match answer {
        Err(ProveError::Unable(why)) if why.contains(reason) => {}
        other => panic!("expected a failure for `{reason}`, and got {other:?}"),
    }
}
