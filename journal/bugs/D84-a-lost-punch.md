# D84. A lost punch leaves a link on the relay for a minute

**State:** fixed. **Found by:** a test that failed now and then.

## How it showed
Between two ordinary routers at 5% loss, a link was still on the relay at the end of the watch in 4 starts of 248, and two more came off it after over 20 s. On a clean line `lossy_direct` failed so in 3 starts of 72,
and `cones` and `hidden` demand the same. The relay adds its distance to the delay. No result depends on the path.

## Cause
By iroh's source there are three ways to stay relayed, and none is tried again for 20 to 60 s: the probes are lost, the path that they found times out, or the relay's word of the node's own address is lost.
Of 332 starts with iroh's log on, one failed. There a starved process was silent for over 2 s, and its direct path timed out.

## Fix
While a link to a seat that does not hide is relayed, `crates/iroh/src/punch.rs` has iroh punch every 3 s. iroh has no call for that, but punches whenever it has a new address. So the node names the discard port of one of two loopback addresses, in turn.
A node that knows no public address of its own is also told of its relay anew, which makes it ask again.

## Tests
In `.ci/nat`, `spoiled_punch` loses every punch for 12 s, and `unseen` the relay's first answers. Both demand direct links, and both fail without the fix.

## Cost
A round of probes to every seat every 3 s, for as long as one link stays relayed. It rests on iroh's behaviour and not on its interface, so an upgrade can undo it. The two tests would show that.

## What failed
`network_change` does nothing unless an interface has changed. A second connection would start a punch, but takes the place of the link in a running race.
A first version gave up after six punches, so one router that never yields would have used them up for every other link.
