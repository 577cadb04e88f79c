//! A fuzzer's bytes, read as a run of choices.

/// Numbers at which arithmetic goes wrong.
const EDGES: [u64; 12] = [
    0,
    1,
    2,
    999,
    u32::MAX as u64,
    1 << 32,
    1 << 44,
    u64::MAX / 1_000,
    u64::MAX / 5,
    u64::MAX / 2,
    u64::MAX - 1,
    u64::MAX,
];

/// Each choice takes whole bytes, so that changing one byte changes one choice. Once the bytes run
/// out every choice is the first, which callers make the plainest.
pub(crate) struct Dice<'a>(pub(crate) &'a [u8]);

impl Dice<'_> {
    pub(crate) fn is_spent(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or_default()
    }

    /// A number below `count`, or zero if that is zero.
    pub(crate) fn below(&mut self, count: usize) -> usize {
        let bytes = if count > 256 { 3 } else { 1 };
        (0..bytes).fold(0, |number, _| number << 8 | usize::from(self.byte())) % count.max(1)
    }

    pub(crate) fn one_in(&mut self, count: usize) -> bool {
        self.below(count) == count - 1
    }

    pub(crate) fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// One of `past`, and most often one of the latest.
    pub(crate) fn recall<T: Clone>(&mut self, past: &[T]) -> Option<T> {
        let reach = if self.one_in(4) { past.len() } else { past.len().min(8) };
        past.iter().nth_back(self.below(reach)).cloned()
    }

    pub(crate) fn edge(&mut self) -> u64 {
        self.pick(&EDGES)
    }

    /// Mostly `usual`, and once in `odds` an edge.
    pub(crate) fn or_edge(&mut self, usual: u64, odds: usize) -> u64 {
        if self.one_in(odds) { self.edge() } else { usual }
    }

    /// Changes `bytes` in one place, as a bad disk, a bad link or a bad peer might.
    pub(crate) fn damage(&mut self, bytes: &mut Vec<u8>) {
        let start = self.below(bytes.len());
        let place = start..bytes.len().min(start + 1);
        let replacement = match self.below(7) {
            0 => bytes[place.clone()].iter().map(|byte| byte ^ (1 << self.below(8))).collect(),
            1 => vec![self.byte()],
            2 => postcard::to_stdvec(&self.edge()).expect("a number has a varint form"),
            3 => self.edge().to_string().into_bytes(),
            4 => bytes.iter().skip(self.below(bytes.len())).take(self.below(64)).copied().collect(),
            5 => Vec::new(),
            _ => return bytes.truncate(start),
        };
        bytes.splice(place, replacement);
    }
}
