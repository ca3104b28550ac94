//! The operating system's [planted bugs](tablestack_wire::planted).

tablestack_wire::planted_bugs! {
    WriteSharedName,
    WriteWalkedName,
    SkipRevocation,
    SkipExpiry,
    PrepareContestedName,
    AcceptStaleAttempt,
    SkipFence,
    ExpireLate,
    ExpireAtElection,
    SkipRecount,
    StartWithoutSlots,
    KeepReservations,
}
