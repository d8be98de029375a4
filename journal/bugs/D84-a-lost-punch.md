# D84. A lost punch leaves a link on the relay for a minute

**State:** fixed. **Found by:** a test that failed now and then.

## How it showed
Between two ordinary routers at 5% loss, a link was still on the relay at the end of the watch in 4 starts of 248, and two more came off it after over 20 s. On a clean line `lossy_direct` failed so in 3 starts of 72,
and `cones` and `hidden` demand the same. The relay adds its distance to the delay. No result depends on the path.

## Cause
By iroh's source there are three ways to stay relayed, and none is tried again for 20 to 60 s: the probes are lost, the path that they found times out, or the relay's word of the node's own address is lost.
Of 332 starts with iroh's log on, one failed. There a starved process was silent for over 2 s, and its direct path timed out.

<<<<<<< HEAD
## Fix
While a link to a seat that does not hide is relayed, `crates/iroh/src/punch.rs` has iroh punch every 3 s. iroh has no call for that, but punches whenever it has a new address. So the node names the discard port of one of two loopback addresses, in turn.
A node that knows no public address of its own is also told of its relay anew, which makes it ask again.
||||||| bd98d02d (Put the tree back to 5b4cea25)
## What was done
No fix. iroh has no call that asks for a punch, and `network_change` does nothing unless an interface has changed. A second connection would start one, but it takes the place of the link in a running race,
and between symmetric routers it would do so for nothing. That was not tried.

`lossy` no longer demands the punch, and `lossy_direct` has its holes punched before the loss begins. A second reader found that the two together are less strict than the old test, by just that demand.
=======
On a clean line `lossy_direct` had failed in 3 of 72 starts. To trace that, 332 more were run with iroh's log on, 6 to 14 at a time on three cores, and one failed. There a starved process was silent for over 2 s, and its direct path
timed out. That process then stayed silent, so the run does not prove that this was the earlier cause. By iroh's source there are three ways to stay relayed, and none is tried again for 20 to 60 s: the probes are lost, the path
that they found times out, or the relay's word of the node's own address is lost.

## Fix
While a link is relayed, `crates/iroh/src/punch.rs` has iroh punch again, 5 s after the race is made and five more times in the next 40 s. iroh has no call for that, but punches whenever its list of addresses changes. So the node names its
port on loopback as one more, and takes it back. A node that knows no public address of its own is also told of its relay anew, which makes it ask again.
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)

## Tests
<<<<<<< HEAD
In `.ci/nat`, `spoiled_punch` loses every punch for 12 s, and `unseen` the relay's first answers. Both demand direct links, and both fail without the fix.
||||||| bd98d02d (Put the tree back to 5b4cea25)
`spoiled_punch` in `.ci/nat` demands a punch after lost ones, and is expected to fail: it loses every punch for 12 s, and says so if the links then come off the relay.
=======
In `.ci/nat`, `spoiled_punch` loses every punch for 12 s, and `unseen` the relay's first answers. Both demand direct links, and both fail without the fix. `lossy` demands its punch at 5% loss again.
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)

## Cost
<<<<<<< HEAD
A round of probes to every seat every 3 s, for as long as one link stays relayed. It rests on iroh's behaviour and not on its interface, so an upgrade can undo it. The two tests would show that.

## What failed
`network_change` does nothing unless an interface has changed. A second connection would start a punch, but takes the place of the link in a running race.
A first version gave up after six punches, so one router that never yields would have used them up for every other link.
||||||| bd98d02d (Put the tree back to 5b4cea25)
None.
## On a clean line too
`lossy_direct` punches before any loss, and still failed once in the gate on version 5: one link of bob's stayed on the relay, and the race had its result. Twelve at a time, that start failed in 2 of 36 runs, and in 1 of 36 with iroh's acknowledgements as version 4 had them.
So the gate can fail by chance about one time in twenty-five. The test is unchanged, and the cause is not traced.
=======
Six more rounds of probes, to every seat, in a race that has a link which stays relayed. It rests on iroh's behaviour and not on its interface, so an upgrade can undo it. The two tests would show that.

## What failed
`network_change` does nothing unless an interface has changed. A second connection would start a punch, but takes the place of the link in a running race.
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
