use serde::Deserialize;

use super::*;

#[derive(Serialize)]
struct Old {
    fee: u64,
    limits: Vec<OldLimit>,
}

#[derive(Serialize)]
struct OldLimit {
    bytes: u64,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct New {
    limits: Vec<NewLimit>,
}

/// Like the market's rules, it has defaults for the sake of files that people write.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct NewLimit {
    leaves: u64,
    bytes: u64,
}

fn old() -> Value {
    Value::serialized(&Old { fee: 3, limits: vec![OldLimit { bytes: 7 }] }).unwrap()
}

fn drop_the_fee(state: &mut Value) -> Result<(), String> {
    tree::remove(state, "fee")
}

fn count_leaves(state: &mut Value) -> Result<(), String> {
    tree::insert(state, "limits.*.leaves", 256)
}

#[test]
fn steps_add_and_drop_fields_without_the_old_types() {
    let migrated = run_steps(old(), &[drop_the_fee, count_leaves]);
    assert_eq!(migrated, Ok(New { limits: vec![NewLimit { leaves: 256, bytes: 7 }] }));
}

#[test]
fn a_forgotten_step_is_named_though_serde_would_hide_it() {
    let complaint = |step: Step| run_steps::<New>(old(), &[step]).unwrap_err();
    assert_eq!(complaint(drop_the_fee), "no step accounts for `state.limits[0].leaves`");
    assert_eq!(complaint(count_leaves), "no step accounts for `state.fee`");
}

#[test]
fn a_path_passes_over_none_and_other_variants_but_not_a_missing_field() {
    let limits = [None, Some(Err(())), Some(Ok(OldLimit { bytes: 7 }))];
    let mut state = Value::serialized(&limits).unwrap();
    tree::insert(&mut state, "*.Ok.leaves", 256).unwrap();
    let migrated: Vec<Option<Result<NewLimit, ()>>> = state.deserialized().unwrap();
    assert_eq!(migrated, [None, Some(Err(())), Some(Ok(NewLimit { leaves: 256, bytes: 7 }))]);
    let complaint = tree::remove(&mut state, "*.Ok.bites").unwrap_err();
    assert_eq!(complaint, "the field `bites` is missing");
}
