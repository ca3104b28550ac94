# No slot is held while a task saves

**Problem.** On 24 machines the median task of the bytes run held its slot for 310 to 390 ms, of which 110 were its work, and the machines idled for a third of the time.
Programs already left their slots before they saved, but without a bound, so [a machine with a slow link hoarded them](bugs/slow-worker-hoards-programs.md).

**The roofline.** 80,000 tasks of 110 ms on 1,536 slots need 5.7 s. At 390 ms they need 20 s, however fast the machines are.
