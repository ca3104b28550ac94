# `status` could wait out its whole timeout

**Who found it.** The model that merged the fixes, from a test that failed now and then.

**How it showed.** `revivals::restored_stores_that_meet_a_later_one_serve_nothing_until_that_is_abandoned` gave up polling `status`, at a load of 170. Of 16 further runs, two had not ended after 70 s, while a fresh `status` on their clusters already gave the awaited answer.

**Cause.** After a healthy survey, the roll call reads every partition with the command's whole timeout. A partition that goes down in between holds it up for that long, which in tests is their deadline. A first guess, that one partition had never noticed, was wrong for the two clusters that were looked at.
A script then followed the test's steps eight times, with the bound below. In three runs one `status` took the bound's 15 s, and said that partition 0 was unavailable. In all eight, every partition had noticed within 20 s.

**Fix.** The roll call gives its connecting and each read five times the survey's patience, and then reports the cluster as unconfirmed.

**Test.** `holders::status_answers_though_the_partitions_go_down_before_its_roll_call`.
