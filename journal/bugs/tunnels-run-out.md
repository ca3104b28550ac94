# Clients ran out of tunnels long before they ran out of connections

**How it showed.** By reading. In its script, 40 observers with one credential were cut from a leader. 32 got a [tunnel](../workers-cut-from-a-leader.md) through the other two stores, and 8 timed out.

**Cause.** Tunnels had bounds of their own, a sixteenth of those on connections. So a cut turned away clients that the cluster had been serving.

**Fix.** Those bounds are gone. The gate admits a tunnel as it does a connection, and a credential may have as many of the one as of the other. The leader would admit no more than that anyway.
A tunnel's two descriptors count against its credential's share of the open files, so one credential still cannot use up what the workers need.

**Test.** `roles::tunnels` opens a credential's whole allowance through one store. The gate's `tunnels_are_bounded_by_their_own_credentials_allowance_alone` checks the counts.

**Cost.** An observer's credential can now have a store keep 8 MiB of buffers for tunnels, and not 0.5 MiB. Under a low limit on open files, tunnels compete with their own credential's connections.
A refused tunnel is logged like a refused connection, at the debug level.
