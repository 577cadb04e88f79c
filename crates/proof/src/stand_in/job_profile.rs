//! The profile of one job. Only the stand-in's can differ from that of the job's batch.

use crate::{Digest, Leaf, List, Manifest, Position, Profile, Settings, StandInSettings};

impl Profile {
    /// Whether two jobs of one batch can have these profiles: see [`Profile::for_job`].
    pub fn shares_batch_with(&self, other: &Self) -> bool {
        match (StandInSettings::of(self), StandInSettings::of(other)) {
            (Ok(ours), Ok(StandInSettings { leaf_work, .. })) => {
                self.with_stand_in(StandInSettings { leaf_work, ..ours }) == *other
            }
            _ => self == other,
        }
    }

    /// The profile in the task of one job of a batch. For a stand-in leaf its settings hold that
    /// leaf's own work, which is how provers and checkers learn the difficulty.
    #[must_use]
    pub fn for_job(
        &self,
        manifest: &Manifest<impl List<Leaf>, impl List<Digest>>,
        position: Position,
    ) -> Self {
        let work = manifest.work(position);
        match StandInSettings::of(self) {
            Ok(settings) if settings.work(position) != work && position.is_leaf() => {
                self.with_stand_in(StandInSettings { leaf_work: work, ..settings })
            }
            _ => self.clone(),
        }
    }

    /// This profile with other settings for the stand-in, and the same program.
    fn with_stand_in(&self, settings: StandInSettings) -> Self {
        let mut profile = settings.profile_for(self.system, self.depth);
        if let Some(program) = self.settings.program() {
            profile.settings = Settings::with_program(program, profile.settings.own())
                .expect("the stand-in's settings leave room for a program");
        }
        profile
    }
}
