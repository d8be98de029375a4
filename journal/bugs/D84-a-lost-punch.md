# D84. A lost punch leaves a link on the relay for a minute

**State:** fixed. **Found by:** a test that failed now and then.

## How it showed
`lossy` in `.ci/nat` demanded that holes are punched between two ordinary routers at 5% loss. In 248 such starts, a link was still on the relay at the end of the watch in 4, and two more came off it after over 20 s.
The relay adds its distance to the delay. No result depends on the path.

## Cause
By its source, iroh punches again only once a minute, or when an address is new. It asks the relay for its own address every 20 to 26 s, which fits the two late ones. Which packet was lost is not traced.

On a clean line `lossy_direct` had failed in 3 of 72 starts. To trace that, 332 more were run with iroh's log on, 6 to 14 at a time on three cores, and one failed. There a starved process was silent for over 2 s, and its direct path
timed out. That process then stayed silent, so the run does not prove that this was the earlier cause. By iroh's source there are three ways to stay relayed, and none is tried again for 20 to 60 s: the probes are lost, the path
that they found times out, or the relay's word of the node's own address is lost.

## Fix
While a link is relayed, `crates/iroh/src/punch.rs` has iroh punch again, 5 s after the race is made and five more times in the next 40 s. iroh has no call for that, but punches whenever its list of addresses changes. So the node names its
port on loopback as one more, and takes it back. A node that knows no public address of its own is also told of its relay anew, which makes it ask again.

## Tests
In `.ci/nat`, `spoiled_punch` loses every punch for 12 s, and `unseen` the relay's first answers. Both demand direct links, and both fail without the fix. `lossy` demands its punch at 5% loss again.

## Cost
Six more rounds of probes, to every seat, in a race that has a link which stays relayed. It rests on iroh's behaviour and not on its interface, so an upgrade can undo it. The two tests would show that.

## What failed
`network_change` does nothing unless an interface has changed. A second connection would start a punch, but takes the place of the link in a running race.
