# D12. Smaller faults of `host`, `join`, `watch` and the page

**State:** fixed. **Found by:** a tester.

| how it showed | cause | fix | test in `.ci/strangers` |
|---|---|---|---|
| `check` said that a sound `--trace` folder broke promise 5 | It reads `seat-N.result.json` | `--trace` leaves that too | `a_sound_races_own_trace_passes_the_check` |
| A host's link was dead for good once its server was killed, or had ended while the host was paused | Nothing started it again | The host does, at the same port | `a_hosts_link_outlasts_its_server` |
| A pause of 8 s in the lobby made a guest with the ticket exit | A lost connection was taken for a host that had gone | It knocks again | `a_guest_that_is_paused_until_its_connection_is_lost_knocks_again` |
| `watch` did not print a result that it could not save, and exited with 0 when it was ended with none | The order of two lines, and a test of the wrong thing | It prints first, and exits with 1 unless it has a result | `a_spectator_shows_a_result_that_it_cannot_save_and_fails_if_it_has_none` |
| After "Race again" with the host gone, the page could not save the result | Any error ended the page | It shows the last result again | `crashed_tab`, in `.ci/browsers` |

## Cost

A guest whose host has crashed is told 15 s later than before.
