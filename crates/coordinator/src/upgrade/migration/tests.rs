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
    state.as_map_mut().ok_or("no map")?.retain(|(name, _)| name.as_text() != Some("fee"));
    Ok(())
}

fn count_leaves(state: &mut Value) -> Result<(), String> {
    let (_, limits) = state.as_map_mut().and_then(|it| it.last_mut()).ok_or("no limits")?;
    for limit in limits.as_array_mut().ok_or("no list")? {
        limit.as_map_mut().ok_or("no map")?.push(("leaves".into(), 256.into()));
    }
    Ok(())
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
