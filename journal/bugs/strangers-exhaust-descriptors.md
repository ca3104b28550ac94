# Idle connections stopped every store

**How it showed.** `strangers-exhaust-descriptors`: with a limit of 1,024 open files, half of them in honest use, idle connections without a credential stopped all three stores.
Each said that its disk had failed.

**Cause.** Each port's strangers and each credential had a share of the limit, and the shares came to far more than the whole.

**Fix.** The gate counts the connections of all credentials together, and keeps some places for admins. All shares are [in one place](../../crates/db/net/src/descriptors.rs), and leave the store
three sixteenths. A store that runs out of descriptors all the same says so, and no longer blames its disk.

**Test.** `cli`: `sockets_leave_a_store_its_own_files_and_an_admin_a_place`. `store`: `a_lack_of_descriptors_is_not_called_a_failed_disk`.

**Cost.** Under a low limit a store takes fewer clients: 7/16 of it for one worker's credential, where it was 3/4. It has a quarter of the seats for strangers, so a crowd of them delays others
for longer, and half the tunnels. Under the systemd unit's limit nothing changes.
