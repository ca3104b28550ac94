//! Bugs that the simulator's tests plant on purpose, to prove that its checks can fail.
//!
//! The switch exists only where debug assertions do. In a release build [`Bug::is_planted`] is the
//! constant `false` and nothing can be planted, whichever crates are built together. (A cargo feature
//! could not promise that: one crate that asked for it would turn it on for all.)

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    AcknowledgeBeforeSync,
    VoteWithEmptyDisk,
    ReadWithoutMajority,
    SkipFreeze,
    SkipStreamDedup,
    ForgetAnswers,
    WriteSharedName,
    WriteSealedName,
    AcceptStaleAttempt,
    SkipFence,
    ExpireLate,
    ExpireAtElection,
    SkipFree,
    SkipLeap,
    SkipRecount,
    PatchOlderTables,
}

#[cfg(debug_assertions)]
thread_local!(static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) });

impl Bug {
    /// For the rest of this thread's life.
    #[cfg(debug_assertions)]
    pub fn plant(self) {
        PLANTED.set(Some(self));
    }

    #[cfg(debug_assertions)]
    pub fn is_planted(self) -> bool {
        PLANTED.get() == Some(self)
    }

    #[cfg(not(debug_assertions))]
    pub const fn is_planted(self) -> bool {
        false
    }
}
