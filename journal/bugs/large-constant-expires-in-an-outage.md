# An executor's large argument was refused after an outage that it should have outlasted

**How it showed.** By reading, and then in the test below. A client with a timeout of five minutes was cut off for 45 s while it saved a constant of 12 MiB, and got `UploadExpired`.

**Cause.** An upload that nobody touches for 30 s is dropped. The client sent its other blocks when the network was back, and passed on the refusal of the link.

**Fix.** It still has the constant's bytes, so it sends them anew, up to three times in all.

**Test.** The story `a_constant_whose_upload_has_expired_is_sent_again`. Its neighbour shows that no upload expires while its *partition* is down, since that counts no ticks.

**Cost.** None. A file that is written from a stream cannot be sent again, so its writer still gets the error, which says to write it again.
