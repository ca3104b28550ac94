//! Bugs that the simulator's tests plant on purpose, to prove that its checks can fail.
//!
//! The switch exists only where debug assertions do. In a release build `is_planted` is the constant `false` and
//! nothing can be planted, whichever crates are built together. (A cargo feature could not promise that: one crate
//! that asked for it would turn it on for all.)

/// Declares an enum `Bug` with these variants, and its switch.
#[macro_export]
macro_rules! planted_bugs {
    ($($name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Bug {
            $($name,)*
        }

        #[cfg(debug_assertions)]
        thread_local!(static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) });

        impl Bug {
            /// Plants the bug for as long as this thread runs.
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
    };
}

planted_bugs! {
    AcknowledgeBeforeSync,
    VoteWithEmptyDisk,
    VoteWithBootstrapDisk,
    SkipGreeting,
    BelieveFirstMap,
    ReadWithoutMajority,
    SkipFreeze,
    SaveWithoutEpoch,
    BelieveClients,
    SkipStreamDedup,
    SkipDedupTable,
    SkipFree,
    FreeAfterLoss,
    LinkAfterLoss,
    ReuseStreamNumbers,
    DeltaOlderTables,
    HeedReplacedLives,
    KeepUndoneLog,
    OfferBeforeLastAnswer,
    SweepOpenVolume,
    DropBeforeFilled,
    VouchUnchecked,
    SkipPunch,
    MoveWithOneMajority,
}
