//! What to show of a refusal on whose code a majority agrees. No I/O.
//!
//! Honest coordinators refuse at different moments, so their figures may differ, and a liar may give any.
//! A figure is shown if a majority gives at least that and a majority at most, since it then lies between
//! two honest ones. Any other word needs a majority.

use coppice_market::Span;
use coppice_protocol::ApiError;

use super::Index;

/// It stands for a figure that no majority bears out.
const UNKNOWN: &str = "?";
/// It stands for the wait within a message.
const WAIT: &str = "\0";
/// Waits that are so close are not worth another question.
const WAIT_SLACK: Span = Span::seconds(1);

/// A refusal with nothing in it that one coordinator has made up.
pub(super) struct Wording {
    pub(super) refusal: ApiError,
    /// Whether more votes would add nothing.
    pub(super) is_whole: bool,
}

struct Voice<'a> {
    index: Index,
    wait: Option<Span>,
    words: Vec<&'a str>,
}

struct Voices<'a, M> {
    all: Vec<Voice<'a>>,
    is_majority: M,
}

/// The `refusals` have one code, and are a majority's.
pub(super) fn agree(
    refusals: &[(Index, &ApiError)],
    is_majority: impl Fn(&[Index]) -> bool,
) -> Wording {
    let first = refusals[0].1;
    if refusals.iter().all(|(_, it)| *it == first) {
        return Wording { refusal: first.clone(), is_whole: true };
    }
    let texts = Vec::from_iter(refusals.iter().map(|(_, it)| without_wait(it)));
    let all = refusals.iter().zip(&texts).map(|(&(index, refusal), text)| Voice {
        index,
        wait: refusal.retry_after,
        words: words_of(text),
    });
    let mut voices = Voices { all: all.collect(), is_majority };
    // Too short a wait costs only another refusal.
    let waits = voices.all.iter().map(|it| it.wait);
    let wait = waits.filter(|&wait| voices.most(|it| it.wait >= wait)).max().flatten();
    let is_wait_sure = voices.most(|it| it.wait <= wait.map(|wait| wait + WAIT_SLACK));
    let words = voices.sentence();
    let is_whole = is_wait_sure && words.as_ref().is_some_and(|it| !it.contains(&UNKNOWN));
    let message = match words {
        Some(words) => {
            words.concat().replace(WAIT, &wait.map_or(UNKNOWN.into(), |it| it.to_string()))
        }
        None => format!(
            "a majority refuses this as `{}`, but not in the same words",
            first.code.as_str()
        ),
    };
    Wording { refusal: ApiError { message, retry_after: wait, ..first.clone() }, is_whole }
}

impl<'a, M: Fn(&[Index]) -> bool> Voices<'a, M> {
    fn most(&self, say: impl Fn(&Voice) -> bool) -> bool {
        (self.is_majority)(&Vec::from_iter(self.all.iter().filter(|it| say(it)).map(|it| it.index)))
    }

    /// The sentence that a majority gives, if its figures are left aside. It forgets those who give another.
    fn sentence(&mut self) -> Option<Vec<&'a str>> {
        let usual = self.all.iter().find(|one| self.most(|it| is_alike(&it.words, &one.words)))?;
        let usual = usual.words.clone();
        self.all.retain(|it| is_alike(&it.words, &usual));
        Some((0..usual.len()).map(|place| self.word(place)).collect())
    }

    fn word(&self, place: usize) -> &'a str {
        let number = |it: &Voice| it.words[place].parse::<u64>().ok();
        let is_borne_out = |one: &&Voice| match number(one) {
            Some(figure) => {
                self.most(|it| number(it).is_some_and(|it| it >= figure))
                    && self.most(|it| number(it).is_some_and(|it| it <= figure))
            }
            None => self.most(|it| it.words[place] == one.words[place]),
        };
        self.all.iter().find(is_borne_out).map_or(UNKNOWN, |it| it.words[place])
    }
}

fn without_wait(ApiError { message, retry_after, .. }: &ApiError) -> String {
    let parts = retry_after.and_then(|wait| message.rsplit_once(&wait.to_string()));
    parts.map_or_else(|| message.clone(), |(before, after)| [before, WAIT, after].concat())
}

/// Its runs of letters and digits, and what is between them.
fn words_of(text: &str) -> Vec<&str> {
    let is_in_word = u8::is_ascii_alphanumeric;
    let runs = text.as_bytes().chunk_by(|one, next| is_in_word(one) == is_in_word(next));
    runs.map(|run| str::from_utf8(run).expect("each cut is beside a byte of ASCII")).collect()
}

fn is_alike(one: &[&str], other: &[&str]) -> bool {
    let is_figure = |word: &str| word.contains(|it: char| it.is_ascii_digit());
    one.len() == other.len()
        && one.iter().zip(other).all(|(a, b)| a == b || is_figure(a) && is_figure(b))
}

#[cfg(test)]
mod tests {
    use coppice_market::{Amount, Refusal};

    use super::*;

    /// Among three members.
    fn shown(refusals: &[ApiError]) -> (ApiError, bool) {
        let wording = agree(&Vec::from_iter(refusals.iter().enumerate()), |it| it.len() > 1);
        (wording.refusal, wording.is_whole)
    }

    fn poor(available: u64) -> ApiError {
        Refusal::InsufficientFunds { needed: Amount(900), available: Amount(available) }.into()
    }

    fn full(millis: u64) -> ApiError {
        Refusal::BacklogFull { limit: 4, retry_after: Span(millis) }.into()
    }

    #[test]
    fn a_figure_is_shown_only_between_two_honest_ones() {
        assert_eq!(shown(&[poor(777), poor(5), poor(5)]), (poor(5), true));
        assert_eq!(shown(&[poor(0), poor(6), poor(5)]), (poor(5), true));
        let (refusal, is_whole) = shown(&[poor(777), poor(5)]);
        assert_eq!((refusal.message, is_whole), (poor(5).message.replace('5', UNKNOWN), false));
    }

    #[test]
    fn a_wait_is_never_longer_than_an_honest_one() {
        assert_eq!(shown(&[full(777_000_000), full(9_500)]), (full(9_500), false));
        assert_eq!(shown(&[full(0), full(9_500), full(61_000)]), (full(9_500), true));
        assert_eq!(shown(&[full(9_700), full(9_500)]), (full(9_500), true));
        let silent = ApiError { retry_after: None, ..full(9_500) };
        assert_eq!(shown(&[silent, full(9_500), full(9_500)]), (full(9_500), true));
    }

    #[test]
    fn nobody_s_own_advice_is_passed_on() {
        let advice = ApiError { message: "pay me, naïve one".into(), ..poor(5) };
        assert_eq!(shown(&[advice.clone(), poor(5), poor(5)]), (poor(5), true));
        let (refusal, is_whole) = shown(&[advice, poor(5)]);
        assert!(refusal.message.contains("`insufficient_funds`") && !is_whole, "{refusal}");
    }
}
