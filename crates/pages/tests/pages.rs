//! The containers do what their plain counterparts do, and no damage to them goes unnoticed.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use coppice_pages::{CheckedRead, Page, PagedMap, PagedSet, PagedVec, take_damage, words_hashed};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;

type Map = PagedMap<u32, Page<u64>>;
type Numbers = PagedMap<u32, u64>;

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it has an encoding")
}

fn assert_same_range(map: &Map, plain: &BTreeMap<u32, u64>, low: u32, random: &mut StdRng) {
    let high = low + random.random_range(1..300);
    let bounds =
        [low, high].map(|it| [Included(it), Excluded(it), Unbounded][random.random_range(0..3)]);
    let mut ours = map.range((bounds[0], bounds[1])).map(|(key, value)| (key, &**value));
    let mut theirs = plain.range((bounds[0], bounds[1]));
    for _ in 0..theirs.clone().count() + 2 {
        match random.random() {
            true => assert_eq!(ours.next(), theirs.next()),
            false => assert_eq!(ours.next_back(), theirs.next_back()),
        }
    }
}

#[test]
fn a_map_agrees_with_a_plain_one_and_its_checksum_does_not_depend_on_its_history() {
    for (seed, keys) in [(1, 20), (2, 200), (3, 3_000)] {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut map, mut plain) = (Page::<Map>::default(), BTreeMap::new());
        let mut copy = (map.clone(), plain.clone());
        for step in 0..40_000_u64 {
            let (key, is_growing) = (random.random_range(0..keys), step / 10_000 % 2 == 0);
            match (random.random_range(0..4), is_growing) {
                (0, _) => assert_eq!(map.remove(&key).map(|it| *it), plain.remove(&key)),
                (1, _) => {
                    assert_eq!(map.insert(key, step.into()).map(|it| *it), plain.insert(key, step));
                }
                (_, true) => {
                    **map.entry(key).or_default() += step;
                    *plain.entry(key).or_default() += step;
                }
                (_, false) => {
                    assert_eq!(map.pop_first().map(|it| (it.0, *it.1)), plain.pop_first())
                }
            }
            if random.random_ratio(1, 3) {
                Page::seal(&map);
            }
            if random.random_ratio(1, 100) {
                let reloaded: Page<Map> = postcard::from_bytes(&encode(&plain)).unwrap();
                assert_eq!(Page::seal(&map), Page::seal(&reloaded));
                let _read = CheckedRead::begin();
                assert_eq!([encode(&map), encode(&copy.0)], [encode(&plain), encode(&copy.1)]);
                assert_eq!(map.last_key_value().map(|it| it.0), plain.keys().next_back());
                assert_same_range(&map, &plain, key, &mut random);
                copy = (map.clone(), plain.clone());
            }
        }
        assert_eq!(take_damage(), None);
    }
}

#[test]
fn lists_and_sets_are_encoded_as_plain_ones() {
    for length in [0, 1, 16, 17, 1_024, 2_500] {
        let plain = Vec::from_iter(0..length);
        let list = PagedVec::from_iter(0..length);
        assert_eq!(encode(&list), encode(&plain));
        assert_eq!(encode(&PagedSet::from_iter((0..length).rev())), encode(&plain));
        assert!((0..=length).all(|index| list.get(index) == plain.get(index)));
    }
}

/// The even keys below 4,000, each with the value 7. The entry of `key` has become `wrong`.
fn damaged(key: u32, wrong: (u32, u64)) -> Page<Numbers> {
    let sound = || (0..2_000).map(|it| (2 * it, 7));
    let flipped = sound().map(|entry| if entry.0 == key { wrong } else { entry });
    Page::with_damage(sound().collect(), flipped.collect())
}

fn meets_damage<T>(read: impl FnOnce() -> T) -> bool {
    let _read = CheckedRead::begin();
    read();
    take_damage().is_some()
}

#[test]
fn a_read_meets_the_damage_in_the_pages_that_it_reads_and_no_other() {
    for bit in 0..64 {
        let map = damaged(1_000, (1_000, 7 ^ 1 << bit));
        assert!(meets_damage(|| map.get(&1_000)));
        assert!(meets_damage(|| map.range(900..1_100).count()));
        assert!(meets_damage(|| encode(&map)));
        assert!(!meets_damage(|| map.range(2_000..).count()));
    }
}

#[test]
fn a_key_that_has_changed_is_not_taken_for_missing() {
    // The first key of a leaf is copied into a branch as the map is built, so none of those is chosen.
    for key in (0..200).map(|it| 4 * it + 2) {
        let map = damaged(key, (key + 1, 7));
        assert!(meets_damage(|| assert_eq!(map.get(&key), None)));
    }
}

#[test]
fn no_write_gives_damage_a_valid_checksum() {
    let writes: [fn(&mut Numbers, u32); 5] = [
        |map, key| *map.get_mut(&key).unwrap() += 1,
        |map, key| {
            let value = map.remove(&key).unwrap();
            map.insert(key, value);
        },
        |map, _| map.extend((0..2_000).map(|it| (2 * it + 1, 0))),
        |map, key| map.retain(|it, _| *it == key),
        |map, _| map.iter_mut().for_each(|(_, value)| *value += 1),
    ];
    for (write, key) in writes.iter().flat_map(|write| (500..540).map(move |it| (write, 2 * it))) {
        let mut map = damaged(key, (key, 6));
        write(&mut map, key);
        Page::seal(&map);
        assert!(meets_damage(|| map.get(&key)));
    }

    let mut page = Page::with_damage([7, 7], [7, 6]);
    page[0] = 8;
    assert!(take_damage().is_some());
}

#[test]
fn the_change_of_a_checksum_depends_only_on_the_pages_that_are_written() {
    let change = |bystander: u64, key, written| {
        let mut map =
            Page::from(Map::from_iter([(1, 0.into()), (2, 0.into()), (3, bystander.into())]));
        let before = Page::seal(&map);
        **map.get_mut(&key).unwrap() = written;
        Page::seal(&map).wrapping_sub(before)
    };
    assert_eq!(change(5, 1, 9), change(6, 1, 9));
    assert_ne!(change(5, 1, 9), change(5, 1, 8));
    assert_ne!(change(5, 1, 9), change(5, 2, 9));
}

#[test]
fn each_read_checks_a_page_once() {
    let page = Page::from([7_u64; 10]);
    Page::seal(&page);
    for _ in 0..2 {
        let (before, _read) = (words_hashed(), CheckedRead::begin());
        assert_eq!(page[0] + page[1], 14);
        assert_eq!(words_hashed() - before, 10);
    }
}
