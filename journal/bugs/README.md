# Bugs

Each page says who found a bug, how it showed, its cause, the fix and its cost, what was tried in vain, and its test. The finders were models.
*Open* includes those that are partly fixed. *Impossible* means that the page argues that no whole fix exists. Both stand in the [known issues](../../docs/known-issues.md).
A *limit* has a proof that a second reader has checked, and a test of its rate. Those stand in [the limits](../../docs/limits.md).

[Loosened tests](loosened-tests.md) says what became of the tests and checkers that hid some of these. [Differences](differences.md) does so for the places where the manual said less than the brief, or contradicted itself. [Leads](leads.md) lists what nobody had time for.

## Known at release 0.4.0

| | Bug | Status |
|---|---|---|
| K1 | [Newcomers behind a blocked seed founded a second fleet](k01-second-fleet-behind-a-blocked-seed.md) | fixed |
| K2 | [After a merge, a complete range left out a running gateway](k02-roster-trusted-after-a-merge.md) | fixed |
| K3 | [A blocked gateway with one slow way left was denied](k03-one-slow-way-left.md) | open |
| K4 | [Two fleets whose only tie is blocked deny each other](k04-fleets-whose-only-tie-is-blocked.md) | limit |
| K5 | [A block, and soon after it the loss of the last view, got a gateway denied](k05-block-and-then-the-last-view.md) | fixed |
| K6 | [Agents on full cores were evicted and denied](k06-agents-on-full-cores-denied.md) | open |
| K7 | [A watch stays synced while dead members show as up](k07-watch-synced-with-the-dead.md) | fixed |
| K8 | [The first denials of a cut lacked the mark](k08-first-denials-of-a-cut-unmarked.md) | fixed |
| K9 | [While a fleet is half 0.3.0, new agents too leave out the living after a merge](k09-omissions-beside-agents-of-0.3.md) | fixed |
| K10 | [One agent's denial stood while another had not agreed](k10-second-agent-passed-over.md) | fixed |
| K11 | [Dates were false after a virtual machine's pause, and just after a heal](k11-dates-after-a-standstill-or-heal.md) | fixed |
| K12 | [An HTTP lookup of a twinned id was 200 `found`](k12-twinned-id-is-http-200.md) | fixed |
| K13 | [Ids that were not in the fleet were named silent for ever](k13-bench-ids-named-silent.md) | fixed |
| K14 | [A rollback to 0.3.0 dropped gaps, dates of retirements and the fleet's size for good](k14-rollback-drops-part-of-the-record.md) | fixed |
| K15 | [A stretch of watching was forgotten without notice](k15-forgotten-stretch-of-watching.md) | fixed |
| K16 | [A last link was forgotten if over 48 other peers were lost](k16-last-link-forgotten.md) | impossible |
| K17 | [A crowd for a far feeder was refused for as long as it asked](k17-crowd-for-a-far-feeder.md) | fixed |
| K18 | [Shared channels jam after a storm, and slow fleets refuse](k18-shared-channels-jam-after-a-storm.md) | open |
| K19 | [Requests near a slow gateway are refused for over 10 s](k19-refusals-near-a-slow-gateway.md) | open |
| K20 | [A popular gateway on a narrow link was refused](k20-popular-gateway-on-a-narrow-link.md) | fixed |
| K21 | [A watch stayed stale for over 30 s after junk](k21-watch-stale-after-junk.md) | fixed |
| K22 | [Requests outlasted their timeout where they should have been refused](k22-requests-outlast-their-timeout.md) | fixed |
| K23 | [Starved machines hold up answers about others](k23-starved-machines-hold-up-answers.md) | fixed |
| K24 | [The mass rejoin has not been shown at 60,000](k24-mass-rejoin-at-full-size.md) | open |
| K25 | [A lookup passed a gateway twice, and a settled fleet kept knocking](k25-loops-knocks-and-unnamed-causes.md) | fixed |
| K26 | [A snapshot that is resumed twice reuses nonces, and replays count again](k26-nonces-of-a-resumed-snapshot.md) | fixed |
| K27 | [A retirement was confirmed during a stop, and lost](k27-retirement-lost-in-a-stop.md) | fixed |
| K28 | [A record that could not be read was overwritten](k28-unreadable-record-destroyed.md) | fixed |
| K29 | [A record that was mounted late or restored was overwritten](k29-swapped-record-overwritten.md) | fixed |
| K30 | [A full disk cost every stored gap](k30-full-disk-tears-the-record.md) | fixed |
| K31 | [One failed write stopped saving for a minute, and a hung disk raised no warning](k31-failed-or-hung-save.md) | fixed |
| K32 | [A complete outage list lacked a gateway that came and went beyond a cut](k32-complete-list-omits-late-ids.md) | fixed |
| K33 | [Dates that were false were stated as fact](k33-false-dates.md) | fixed |
| K34 | [Another network's outage record was believed](k34-record-of-another-network.md) | fixed |
| K35 | [A restart rolled `kept_until` back](k35-kept-until-rolled-back.md) | fixed |
| K36 | [The one gateway of a blocked district that reached the rest denied them](k36-bridge-denies-healthy-gateways.md) | open |
| K37 | [The fleet gave 127.0.0.1 as a gateway's address](k37-loopback-given-to-the-fleet.md) | fixed |
| K38 | [A twin took the id of an acknowledged gateway](k38-twin-takes-an-acknowledged-id.md) | fixed |
| K39 | [A stolen gateway's address lost its conflict mark during a rotation](k39-stolen-gateway-loses-its-mark.md) | fixed |
| K40 | [The mark was missing on clones, ended early, or was false with dual-stack seed names](k40-mark-missing-early-or-false.md) | fixed |
| K41 | [A watch took an old goodbye, stayed synced while mute, and missed last gasps](k41-watch-after-a-pause-a-mute-link-or-a-last-gasp.md) | fixed |
| K42 | [A trace had no path, and dual-stack fleets warned `relayed`](k42-empty-trace-and-false-relayed-warning.md) | fixed |
| K43 | [A range with a tag or profiles lost its marks](k43-tag-range-loses-its-marks.md) | fixed |
| K44 | [The audit dropped rows with no word](k44-audit-drops-rows.md) | fixed |
| K45 | [`DownAfter` raised false alarms, and left the example mute](k45-down-after-goes-by-the-reader.md) | fixed |
| K46 | [Merging several agents lost addresses, reasons and conflicts](k46-merging-agents-loses-facts.md) | fixed |
| K47 | [The upgrade's guards passed when they could not see](k47-upgrade-guards-pass-blind.md) | fixed |
| K48 | [Resuming `All` as documented left out running gateways](k48-resumed-listing-omits-the-living.md) | fixed |
| K49 | [The status page showed the wrong place, old results and wrong outcomes](k49-status-page-misleads.md) | fixed |
| K50 | [With the manual's recipe, unbound shunned an agent that had restarted](k50-unbound-shuns-a-restarted-agent.md) | fixed |
| K51 | [A range with a tag never got a page on a slow link](k51-tag-page-never-comes.md) | fixed |
| K52 | [A retired gateway ran on in mid-upgrade, and package scripts tripped](k52-package-scripts.md) | fixed |
| K53 | [An empty tag, a token change in a batch, and uncounted DNS refusals](k53-empty-tag-token-change-dns-refusals.md) | fixed |
| K54 | [Watches of many ranges stalled the agent until the fleet denied it](k54-watched-ranges-stall-the-agent.md) | fixed |
| K55 | [A burst of TLS handshakes starved the protocol](k55-handshakes-starve-the-protocol.md) | fixed |
| K56 | [Requests whose clients had hung up kept their memory](k56-abandoned-requests-keep-their-memory.md) | fixed |
| K57 | [A HEAD request could leak its watch for good](k57-head-request-leaks-a-watch.md) | fixed |
| K58 | [A key that was given in place of its file was printed](k58-key-given-as-its-file-is-printed.md) | fixed |
| K59 | [A pause within a read locked pictures for three times as long](k59-pause-locks-pictures.md) | fixed |
| K60 | [A last gasp waited behind HTTP clients](k60-last-gasp-waits-behind-clients.md) | fixed |
| K61 | [Clients within their limits took an agent past 64 MiB](k61-clients-pass-64-mib.md) | open |
| K62 | [Clients that idle, or do not read, crowded others out](k62-idle-and-unread-clients-crowd-others-out.md) | fixed |
| K63 | [Four leads: a round trip, a race, 2038, and a hung key file](k63-four-leads.md) | fixed |
| K64 | [A gateway kept its own deep queue full](k64-deep-queue-stays-full.md) | fixed |
| K65 | [Repair missed its 90 s on mixed links](k65-repair-misses-its-bound-on-mixed-links.md) | fixed |

## Found since

Some came from the fixes above, and were in no release.

| Bug | Status |
|---|---|
| [An address for the API that was gone kept the agent from starting](n-absent-api-address-keeps-the-agent-down.md) | fixed |
| [A gateway is denied if ARP fails before it has told of loss](n-arp-fails-before-loss-is-known.md) | limit |
| [A gateway that stalls with no warning is denied](n-stall-without-warning.md) | limit |
| [A gateway is denied if ARP fails for under 10 s as its link turns lossy](n-short-arp-failure-is-denied.md) | open |
| [The audit took titles for gateways, and a mistyped id for a title](n-audit-titles-and-slips.md) | fixed |
| [`upgrade back` on a finished gateway started a twin, and its record was lost](n-back-starts-a-twin-after-the-upgrade.md) | fixed |
| [A picture that was first opened during a cut dated a later death before its opening](n-before-date-false-after-a-cut.md) | fixed |
| [A short loss of carrier got a running gateway denied](n-carrier-loss-outlasts-a-verdict.md) | fixed |
| [A clone without a roster passed for a member of its bench's fleet](n-clone-without-a-roster-passes-for-a-member.md) | fixed |
| [The alert for a crash loop never fired for a gateway that boots slowly](n-crash-loop-alert-never-fires.md) | fixed |
| [After junk, a crash can take too long to show](n-crash-shows-late-after-junk.md) | open |
| [A crowd keeps a deep queue full](n-crowd-keeps-a-deep-queue-full.md) | fixed |
| [While a bridge is overloaded, a death near it gets retry](n-deaths-near-a-wall-are-refused.md) | open |
| [A range of one id named it as silent, though no gateway ever had it](n-denied-id-named-silent.md) | fixed |
| [A crowd of distant TLS clients evicted itself](n-distant-tls-crowd-evicts-itself.md) | fixed |
| [Garbage at one gateway got healthy neighbors marked for a day](n-early-garbage-swells-the-fleets-size.md) | fixed |
| [The manual's last step for an embedded gateway could strand it](n-embedded-step-3-strands-the-gateway.md) | fixed |
| [Exact SKIP+ on a fixed budget can pass the brief's bounds on neighbors and time](n-exact-skip-plus-passes-two-bounds.md) | impossible |
| [A retirement that had failed on a hung disk took in gateways that died afterwards](n-failed-retirement-takes-later-deaths.md) | fixed |
| [A center whose disk had hung undid a later retirement](n-late-return-undoes-a-retirement.md) | fixed |
| [A link that flapped no longer warned `link_outage`](n-flapping-link-loses-its-warning.md) | fixed |
| [A frozen second agent delayed a held down](n-frozen-agent-delays-a-held-down.md) | fixed |
| [A frozen agent on another machine holds a denial for 3.7 s](n-frozen-remote-agent-holds-denials.md) | impossible |
| [A garbage pointer's address was given as the gateway's own](n-garbage-address-given-as-found.md) | fixed |
| [Beside many scrapes, health checks were refused](n-health-checks-refused-beside-scrapes.md) | fixed |
| [A gateway with two interfaces stayed held at both addresses](n-held-at-two-addresses-for-good.md) | fixed |
| [A hub full of dead pointers drops the only pointer to a lossy group](n-hub-drops-a-lossy-pointer.md) | fixed |
| [A hub with 10,000 dead pointers drained none for 200 s](n-hub-full-of-dead-pointers.md) | fixed |
| [The independent check still fails at 1,000](n-independent-check-fails.md) | open |
| [A district that returns after weeks brings expired ids back](n-island-brings-expired-ids-back.md) | fixed |
| [Two spares brought their bench's ids to the whole fleet](n-spares-spread-their-bench.md) | limit |
| [A small fleet that returned among many newcomers dropped its rosters](n-new-site-erases-the-roster.md) | fixed |
| [The first gateway of a second machine never joined, and gave 127.0.0.1](n-joiner-gives-another-machines-loopback.md) | fixed |
| [Junk kept a small fleet marked for over a minute](n-junk-word-of-a-seed-lingers.md) | fixed |
| [Newcomers that knew a size never gave their seeds up](n-known-size-keeps-newcomers-waiting.md) | fixed |
| [A late mount or a restore brought back a retirement that had been undone](n-late-mount-brings-a-retirement-back.md) | fixed |
| [A crash just after a restore lost later retirements](n-crash-after-a-restore.md) | fixed |
| [After a full disk, a little room did not resume saving](n-full-disk-needs-a-whole-rewrite.md) | fixed |
| [A bench's outage record is believed if only its key differs](n-bench-with-the-fleets-name.md) | fixed |
| [A key rotation could cost the fleet's own outage record](n-rotation-costs-the-record.md) | fixed |
| [An undoing was lost after a restore of a backup of 0.4.0 and a crash](n-old-backup-and-a-crash-lose-an-undoing.md) | fixed |
| [The listed twin's end had the other denied](n-listed-twins-end-denies-the-other.md) | fixed |
| [A restore and a crash brought back a retirement that a return had ended](n-restore-and-a-crash-forget-a-return.md) | fixed |
| [The mark's day ended early for a newcomer, and never under a daily fall](n-marks-day-counted-wrongly.md) | fixed |
| [A small site stayed marked after a merge, if its tie had been replaced](n-merged-site-stays-marked.md) | fixed |
| [The rest of a fleet stayed marked after many were revoked](n-rest-is-marked-after-a-bulk-revocation.md) | fixed |
| [A quick restart of a gateway with two interfaces held its feeder for 10 to 17 s](n-restart-with-two-addresses-holds-a-feeder.md) | fixed |
| [`outage --retire` hung on a frozen disk](n-retire-hangs-on-a-frozen-disk.md) | fixed |
| [The audit passed over a second column of ids, and took a gateway for a total](n-audit-skips-a-column-and-a-row.md) | fixed |
| [A token of plain words was printed if it was given in place of its file](n-phrase-printed-as-a-file-name.md) | fixed |
| [Two guards of the upgrade passed behind a dead link or a firewall](n-guards-blind-at-install-or-firewall.md) | fixed |
| [The audit missed ids without their zeros, and took a list's comment for a header](n-audit-misses-stripped-ids.md) | fixed |
| [The page for retries never fired if two scrapes in three were missed](n-retry-alert-lost-to-missed-scrapes.md) | fixed |
| [A newcomer to a district that is cut off denied the fleet with no mark](n-newcomer-in-a-cut-unmarked.md) | fixed |
| [Junk in a watcher's state crashed its gateway](n-junk-period-panics.md) | fixed |
| [A mark that rested on another's word lapsed during the cut](n-mark-on-anothers-word-lapses.md) | fixed |
| [A newcomer that started together with its cut-off district denied with no mark](n-newcomer-in-a-restarted-district.md) | fixed |
| [A site that started before its backhaul forgot its own dead](n-new-site-forgets-its-dead.md) | fixed |
| [A newcomer with a seed at loopback stayed isolated beside agents of 0.4.0](n-loopback-caller-answered-elsewhere.md) | fixed |
| [Junk marked a gateway long after it was planted](n-junk-marks-late.md) | fixed |
| [A district that returned behind a pair was denied after its acknowledgement](n-returning-district-is-acknowledged-too-soon.md) | fixed |
| [A large site that gave up its seed can lose its mark](n-site-loses-its-mark-with-its-tie.md) | fixed |
| [A small fleet was marked with a fifth of it stopped](n-small-fleet-is-marked-after-a-storm.md) | fixed |
| [With two agents, a complete outage list had an outdated date, or lacked a gateway](n-two-agents-outage-stale-or-short.md) | fixed |
| [After a stay with 0.4.0, a restore brought back a retirement that had been undone](n-rollback-forgets-an-undoing.md) | fixed |
| [After a blackout of the whole fleet, a complete outage list lacked a recent newcomer](n-blackout-forgets-a-newcomer.md) | fixed |
| [A rollback to 0.4.0 and then to 0.3.0 drops what 0.4.0 recorded of gaps and dates](n-two-rollbacks-drop-dates.md) | fixed |
| [An agent that watched nothing never looked at a folder that was mounted late](n-late-mount-unnoticed.md) | fixed |
| [A gateway that fell back to 169.254 had its feeder refused again and again](n-link-local-fallback-holds-the-feeder.md) | fixed |
| [The fleet gave a link-local address after an IPv6 address change](n-link-local-given-after-an-address-change.md) | fixed |
| [Loss that hit ARP too got a running gateway denied](n-loss-hits-arp-too.md) | fixed |
| [A member that is bound to loopback gets its feeder refused on other machines](n-member-at-loopback-holds-its-feeder.md) | fixed |
| [New watches kept an old one from ever asking](n-new-watches-starve-an-old-one.md) | fixed |
| [A link that narrowed under load never learned its rate](n-narrowed-link-keeps-its-rate.md) | fixed |
| [One radio in six took its link for fast, for good](n-short-train-passes-for-a-fast-link.md) | fixed |
| [A collector on a radio rested for longer than an attempt lasts](n-collector-rests-past-an-attempt.md) | fixed |
| [Newcomers whose seeds were all dead never founded a fleet](n-no-founding-while-all-seeds-are-dead.md) | fixed |
| [After one freeze of an agent, a client waited twice as long for the next](n-one-freeze-lengthens-the-next-wait.md) | fixed |
| [One lost datagram over a slow way got a gateway denied](n-one-lost-word-over-a-slow-way.md) | fixed |
| [One yield did not let all that was ready run](n-one-yield-does-not-end-a-turn.md) | fixed |
| [`outage FROM TO` read two short ids as one](n-outage-reads-two-short-ids-as-one.md) | fixed |
| [An overloaded agent said that the directory was being repaired](n-overload-called-repair.md) | fixed |
| [A gateway's own lookups jam a deep queue](n-own-lookups-jam-a-deep-queue.md) | fixed |
| [The page kept a plain "Not found" across a cut](n-page-keeps-a-denial-across-a-cut.md) | fixed |
| [Newcomers that founded a fleet as a merge began were denied](n-founded-as-a-merge-begins.md) | fixed |
| [A pair that a restart merges with a fleet is denied for a moment](n-pair-merged-by-a-restart.md) | limit |
| [Revocations in a row split a fleet whose gateways restart or return](n-rival-keys-split-the-fleet.md) | fixed |
| [A plain storm held answers about the dead for up to 10 s](n-plain-storm-holds-answers.md) | fixed |
| [A plain storm had a new fleet of 60 mark its answers](n-plain-storm-marks-a-new-fleet.md) | fixed |
| [Two quick restarts of a dual-stack gateway gave a false conflict](n-quick-restarts-give-a-false-conflict.md) | fixed |
| [Short requests were refused for good where most other gateways were marked](n-refused-among-gateways-that-are-cut-off.md) | fixed |
| [After a change of address, gateways warned `relayed` for minutes](n-relayed-warning-outlasts-its-peer.md) | fixed |
| [`systemctl reload` failed on a machine without procps](n-reload-needs-procps.md) | fixed |
| [One restart let newcomers behind a blocked seed found a second fleet](n-restart-founds-behind-a-blocked-seed.md) | fixed |
| [A restore wrote an outdated second name over the record](n-restore-through-the-second-name.md) | fixed |
| [A gateway with DNS on port 53 could not switch](n-second-agent-lacks-the-drop-ins.md) | fixed |
| [A site that lacks one member's seed is marked only in part](n-site-marked-only-in-part.md) | fixed |
| [A fleet's size from another network let newcomers found a fleet](n-size-of-another-network-recalled.md) | fixed |
| [A gateway with only a slow neighbor left took itself for deaf](n-slow-neighbor-passes-for-deafness.md) | fixed |
| [A backup that was copied back slowly was called damaged and cut off](n-slow-restore-cut-off.md) | fixed |
| [A tag hid a twin across a cut](n-tag-hides-a-twin-across-a-cut.md) | fixed |
| [A page with a tag never reached a distant client](n-tag-page-never-reaches-a-distant-client.md) | fixed |
| [A client of several agents mistook twins for one gateway, and the reverse](n-two-addresses-pass-for-twins.md) | fixed |
| [`Retired` passed over an agent that gave no list](n-retired-passes-over-an-agent.md) | fixed |
| [Clients denied gateways that an `isolated` agent found](n-isolated-agent-still-finds.md) | fixed |
| [A browser's EventSource gave up on an agent at a limit](n-eventsource-gives-up.md) | fixed |
| [With the manual's recipe, unbound lost slow answers](n-unbound-drops-slow-answers.md) | fixed |
| [A held `down` came out though the gateway returned while its watcher was blind](n-held-down-in-a-blind-spell.md) | fixed |
| [A held `down` never came after a brief return](n-held-down-never-comes.md) | fixed |
| [After junk, a goodbye of no run had a member reported `down`](n-junk-goodbye-downs-a-member.md) | fixed |
| [On mixed links, a watch suspected the living, and said `synced` with the dead](n-watch-suspects-the-living.md) | fixed |
| [A watch went `stale` every few seconds beside a gateway that is cut off](n-marked-watch-flaps.md) | fixed |
| [A watch that had ended left its searches behind](n-closed-watch-leaves-its-searches.md) | fixed |
| [A client that could not dial took the agent for gone](n-own-trouble-passes-for-a-gone-agent.md) | fixed |
| [With handshakes taking turns, a crowd of TLS clients was hardly served](n-tls-crowd-collapses.md) | fixed |
| [A twin that runs 0d917d4 still takes an acknowledged gateway's id](n-twin-of-0.4-takes-the-id.md) | fixed |
| [A fleet that was never counted did not rejoin without a seed](n-uncounted-fleet-never-rejoins.md) | fixed |
| [Records that were read beyond the counted ones could be lost without notice](n-uncounted-records-lost-without-notice.md) | fixed |
| [A range left out an isolated agent's gateway, which a lookup found](n-range-omits-an-isolated-agent.md) | fixed |
| [A new watch and the outage list denied an isolated agent's gateway](n-watch-omits-an-isolated-agent.md) | fixed |
| [A client denied an isolated agent's gateway after 12 s](n-isolated-agent-forgets-its-address.md) | fixed |
| [A watch of several agents stayed synced with a dead gateway up](n-merged-watch-keeps-the-dead.md) | fixed |
| [The audit lost rows to ditto marks, and passed over ids in other columns](n-audit-ditto-marks-and-remarks.md) | fixed |
| [A restore overruled a later retirement or undoing](n-retirements-ordered-by-the-clock.md) | fixed |
| [A retired gateway that returns and dies unwatched stays retired](n-unseen-return-stays-retired.md) | fixed |
| [Two more ways past the upgrade's guards, and one needless refusal](n-upgrade-guards-third-look.md) | fixed |
| [With the manual's recipe, unbound looked a gateway up four times](n-unbound-asks-for-each-label.md) | fixed |
| [A purge left the data if its folder was a symbolic link](n-purge-stops-at-a-link.md) | fixed |
| [`fernmoor_requests_total` counted a watch's own searches](n-watch-counted-as-requests.md) | fixed |
| [A start misjudged the second copy of the retirements](n-second-copy-misjudged.md) | fixed |
| [`switch` passes over a gateway that has undone step 1 and is off](n-switch-passes-a-purged-gateway.md) | fixed |
| [A virtual machine's pause passed for watching, if the watch ended before the clock was set](n-standstill-in-an-ended-watch.md) | fixed |
| [Four more ways past the upgrade's guards](n-upgrade-guards-second-look.md) | fixed |
| [A watch was not synced for minutes if a member had one way left](n-watch-waits-for-a-blocked-member.md) | fixed |
| [Word of a slow witness was never taken back](n-word-of-a-slow-witness-stays.md) | fixed |
| [A crash loop gets its feeder refused for as long as it lasts](n-crash-loop-holds-its-feeder.md) | fixed |
| [A flapping link gets its feeder refused for 12 to 40 s](n-flapping-link-holds-its-feeder.md) | open |
| [A relay that advertises passed an MTU of 576](n-advertising-relay-passes-the-mtu.md) | fixed |
| [A backup brings back a retirement that was undone under 0.4.0](n-backup-revives-what-0.4-undid.md) | fixed |
| [After a stay with 0.3.0, a backup of the same boot undoes retirements](n-restore-after-a-stay-with-0.3.md) | fixed |
| [A retirement made under 0.3.0 is lost if the way back leads through 0.4.0](n-upgrade-through-0.4-loses-a-retirement.md) | fixed |
| [The audit refuses inventories with a column of IPv6 addresses or SIM numbers](n-audit-refuses-ipv6-and-sim-columns.md) | fixed |
| [A restore and a crash brought back a retirement whose end 0.4.0 had seen](n-return-under-0.4-forgotten.md) | fixed |
| [A restore undid retirements that were made while the clock was behind](n-restore-after-a-clock-that-was-behind.md) | fixed |
| [A backup from an earlier release overrules what that release did after its clock ran back](n-backup-of-a-stay-whose-clock-ran-back.md) | fixed |
| [A record of 0.4.0 undid retirements that it never had](n-stay-undoes-what-it-never-had.md) | fixed |
| [After a visit to a bench, the fleet's own record was set aside for good](n-fleets-record-set-aside-for-good.md) | fixed |
| [A bench's ids stay in the record after a run that was marked](n-bench-believed-after-a-marked-run.md) | fixed |
| [`peer_removed` can outlast a reinstall, and without ICMP hide a switched gateway](n-word-of-a-removal-outlasts-a-reinstall.md) | fixed |
| [Gateways that move together take over 10 s to join](n-gateways-that-move-together.md) | fixed |
| [The audit dropped `#N/A` in a list, and an id with thousands marks above the header](n-audit-drops-failed-formulas.md) | fixed |
| [A run that hears nobody put off the verdict on another run](n-deaf-run-holds-a-verdict.md) | fixed |
| [A gateway that a rotation shuts out holds up its feeder](n-rotation-holds-a-feeder.md) | fixed |
| [No alert fired while a picture was seldom complete](n-no-alert-while-a-picture-flaps.md) | fixed |
| [The manual's way to end a mark worked only if every gateway took it](n-expect-gateways-needs-every-gateway.md) | fixed |
| [A crash loop holds up a neighbor that has moved](n-crash-loop-holds-anothers-move.md) | open |
| [The audit passed over ids in groups in a second column](n-audit-passes-grouped-ids.md) | fixed |
| [Where ICMP is blocked, the later purges of a rollback are refused](n-purge-refused-without-icmp.md) | fixed |
| [A repeated goodbye had a watch report a running gateway down](n-repeated-goodbye-downs-the-living.md) | fixed |
| [Gateways that thawed together reported a running gateway down](n-thawed-neighbors-pass-on-a-goodbye.md) | fixed |
| [With just over half of the fleet up, a mark never ended](n-mark-sticks-on-a-majority.md) | fixed |
| [A new site that restarts before its backhaul forgets its dead](n-restarted-site-forgets-its-dead.md) | fixed |
| [A watcher that reaches only two neighbors is never synced](n-blocked-watcher-never-syncs.md) | fixed |
| [A lookup denies the gateway of an isolated agent that is busy](n-busy-isolated-agent-is-denied.md) | fixed |
| [The fleet's record stayed aside if the fleet had halved meanwhile](n-record-stays-aside-after-a-shrink.md) | fixed |
| [After a clean stop, a restore undid later retirements](n-restore-after-a-clean-stop.md) | fixed |
| [A client's watch misses the restart of an isolated agent's gateway](n-watch-misses-an-isolated-restart.md) | fixed |
| [Gateways were found at a port forward's address, or on another site's LAN](n-false-address-from-a-peer.md) | fixed |
| [A gateway that is short of CPU takes seconds longer over a verdict](n-stalls-put-off-verdicts.md) | fixed |
| [A small fleet with many watches fails the search's limit on idle traffic](n-watched-fleet-is-not-idle.md) | open |
| [`forward --from-now` lost outages, and later raised old alarms](n-from-now-forgets-its-line.md) | fixed |
| [The history kept a running gateway dark once its picture was narrowed](n-history-keeps-the-unwatched-dark.md) | fixed |
| [After the loss of the outage file, the history and the list disagreed for good](n-history-outlives-the-outage-file.md) | fixed |
| [A restart during a cut leaves a gateway retired that has run since](n-restart-hides-a-return.md) | fixed |
| [A gateway with only a shared LAN never joins, and does not say why](n-split-lan-keeps-a-gateway-out.md) | fixed |
| [Certificates make slow links and small budgets refuse more](n-certificates-weigh-on-slow-links.md) | fixed |
| [A survivor was denied while its only finder waited](n-forsaken-survivor-denied.md) | fixed |
| [A gateway's certificate that is marked as a CA's can certify any id](n-gateway-certifies-others.md) | fixed |
| [Gateways that joined just as a list became complete were listed as dark](n-joiner-listed-as-dark.md) | fixed |
| [A member can retire a gateway for good](n-last-version-retires-for-good.md) | fixed |
| [A stolen gateway can have its own revocation refused](n-member-feigns-a-key-file.md) | fixed |
| [A token whose prefix is narrowed keeps its wider streams](n-narrowed-token-keeps-its-streams.md) | fixed |
| [A member can undo a retirement with no fresh proof](n-retirements-need-no-proof.md) | limit |
| [A range through two agents gave up early if one had just been revoked](n-revoked-agent-ends-a-range-early.md) | fixed |
| [A revoked gateway can choose the next group key](n-revoked-gateway-plants-a-key.md) | fixed |
| [One lost reply had a distant gateway's lookup refused](n-lost-reply-refuses-a-distant-gateway.md) | fixed |
| [Ranges that cross a busy bridge are refused](n-busy-bridge-refuses-ranges.md) | open |
| [A busy gateway on a narrow link missed the next group key, and was denied](n-busy-radio-misses-the-key.md) | fixed |
| [A gateway whose only way is a neighbor short of CPU is denied](n-lagging-bridge-comes-too-late.md) | fixed |
| [A denial counted the silence from an earlier death](n-silence-counted-from-an-earlier-death.md) | fixed |
| [Gateways that had missed a key were denied, or stayed out, after their return](n-return-after-a-missed-key.md) | fixed |
| [A tie lapsed at a far keeper, which denied the living](n-tie-lapses-at-a-far-keeper.md) | fixed |
| [As a block begins, gateways behind a slow bridge are denied for seconds](n-slow-bridge-is-heard-too-late.md) | fixed |

## Found in release 0.6.0

| Bug | Status |
|---|---|
| [A retired gateway stays retired if no disk has its last run](r001-run-that-no-disk-has.md) | limit |
| [A retirement in a cut's first seconds outlasts the gateway's last run](n-retired-in-a-cuts-first-seconds.md) | fixed |
| [A leap of the timeline could undo a retirement](r002-leap-undoes-a-retirement.md) | fixed |
| [A gateway that joined as an agent began to watch could be listed as dark](r004-joiner-at-an-agents-start.md) | fixed |
| [A retirement between two blackouts of a cut-off center outlasts the gateway's last run](n-retired-between-two-blackouts.md) | fixed |
| [An old disk brings expired ids back as dark](r005-old-disk-brings-expired-ids.md) | limit |
| [Old disks that start before their backhaul bring expired ids back](n-old-disks-on-an-island.md) | open |
| [A blackout could forget a gateway that had joined in the last 30 s](r006-newcomer-within-30-s.md) | fixed |
| [A gateway that returned and died beyond a cut kept its old date](r008-return-beyond-a-cut.md) | fixed |
| [Emptying a running agent's folder, and a crash, lose retirements that have not spread](r009-emptied-folder-and-a-crash.md) | fixed |
| [An undoing at a center with a new disk lists a gateway that was never installed](n-undoing-lists-the-never-installed.md) | limit |
| [A process with more work than time had its gateways denied](r019-overrun-process-is-denied.md) | fixed |
| [A new site that lacks its fleet can deny it with no mark](r023-site-without-its-fleet-is-unmarked.md) | limit |
| [A size that garbage had swelled outlasted a restart](r024-early-garbage-outlasts-a-restart.md) | fixed |
| [A small fleet stayed marked for a day after a merge without its old tie](r024-merged-small-fleet-stays-marked.md) | fixed |
| [`silent_ms` counted from the start of a block](r025-silence-counted-from-a-block.md) | fixed |
| [A synced watch could miss a conflict](r026-synced-watch-misses-a-conflict.md) | fixed |
| [A client denied what an isolated agent would find over a slow link](r027-isolated-agent-finds-slowly.md) | fixed |
| [A client took its own delays for an agent's silence](r028-own-delay-passes-for-silence.md) | fixed |
| [Held downs came out for gateways that had returned during a fade](r029-crowd-of-held-downs.md) | fixed |
| [The audit exited 0 over a dead gateway that a remark named](r032-audit-passes-a-mentioned-id.md) | fixed |
| [With a fleet key, a member could retire a running gateway for good](r034-last-version-with-a-fleet-key.md) | fixed |
| [Old copies and lost disks miss revocations](r040-old-copies-miss-revocations.md) | limit |
| [An old copy of the authority misses a certificate where there is no cutoff](n-old-copy-without-cutoffs.md) | fixed |
| [DNS clients were charged to no allowance](r045-dns-clients-are-not-charged.md) | fixed |
| [On a frozen disk the agent cannot exit](r046-frozen-disk-holds-the-process.md) | limit |
| [A watch goes stale if its link cannot carry the roll call](r047-wide-watch-on-a-narrow-link.md) | open |
| [Storms in bad weather, and crowds for a weak gateway, have requests refused for 10 s](r049-crowds-and-storms-in-weather.md) | open |
| [Without the kernel settings, a death on a lossy link holds its feeder for 16 to 19 s](r051-lossy-death-without-kernel-settings.md) | open |
| [Many agent processes on one core have requests refused in a storm](r060-many-processes-on-a-core.md) | open |
| [Garbage among slow links and small budgets can outlast the bound on repair](r061-repair-misses-its-bound.md) | open |
| [Repair grew faster than log² n above 4,000 gateways](r062-repair-outgrows-its-law.md) | fixed |
| [On long, lossy paths, ranges are refused for over 10 s](r063-ranges-on-long-paths.md) | open |
| [A narrow link that reorders datagrams is measured too fast](r064-shuffled-train-reads-too-fast.md) | open |
| [A link that narrows while idle fills a deep queue once](r065-idle-link-fills-a-deep-queue.md) | fixed |
| [A loaded small fleet takes 16 to 38 s to recover from a fault](r066-loaded-fleet-recovers-slowly.md) | open |
| [A fleet with nearly all links under 128 kbit/s cannot carry the field load](r067-narrow-fleet-under-field-load.md) | open |
| [A watch can stay stale or marked after 30 calm seconds](r068-watch-stays-stale.md) | open |
| [The mark outlasts a heal for as long as deaths go on](r069-mark-outlasts-a-heal.md) | fixed |
| [A last link among hundreds of silent addresses is found late](r072-old-reserve-is-passed-slowly.md) | open |
| [A black start of 60,000 gives up requests](r075-black-start-gives-up-requests.md) | open |
| [A blocked gateway is denied when its only way crashes](r078-only-way-crashes.md) | limit |
| [A blocked gateway is denied after two faults of its only way](n-two-faults-of-the-only-way.md) | limit |
| [A spare from a bench with another key or authority brought its ids and retirements](r080-bench-with-another-key.md) | fixed |
| [A gateway can be found at an address that works only at its own site](r083-address-that-works-only-at-its-site.md) | limit |
| [A lone gateway behind NAT is found at its router's address](r084-lone-gateway-behind-nat.md) | limit |
| [A watch and DNS give a doubtful address with no mark](n-watch-lacks-address-marks.md) | fixed |
| [A hub took 140 s over 10,000 dead pointers](r086-hub-drains-too-slowly.md) | fixed |
| [Strangers can crowd newcomers out of the key exchange](r092-strangers-crowd-out-newcomers.md) | fixed |
| [The proofs of 60,000 gateways took up to 28 MB](r093-proofs-of-a-whole-fleet.md) | fixed |
| [Of two decisions that crossed, the earlier stood, or neither](r104-decisions-that-cross.md) | fixed |
| [An upgrade lost a retirement, or brought an ended one back](r105-upgrade-takes-the-earlier-decision.md) | fixed |
| [A restored center among gateways of 0.5.0 called its old retirements complete](r107-silence-passes-for-caught-up.md) | fixed |
| [A retired gateway that ran behind a cut stayed retired, with no power cut](r108-run-behind-a-cut.md) | fixed |
| [What an ended watch had seen passed for the present](r109-last-seen-passes-for-now.md) | fixed |
| [An outage beside a center turned every date into a span](r110-brief-mark-loses-every-date.md) | fixed |
| [An outage was in neither the history nor a gap](r111-outage-in-no-gap.md) | fixed |
| [Old retirements were listed as outages that lasted until an upgrade, a start or a trim](r112-retired-listed-as-new-outages.md) | fixed |
| [One outage was listed twice](r113-outage-listed-twice.md) | fixed |
| [A move was dated before the gateway had the address](r114-move-dated-at-the-boot.md) | fixed |
| [A reload during a trim lost an `unlisted`](r115-reload-during-a-trim.md) | fixed |
| [A read-only disk withheld the stored history](r116-read-only-history.md) | fixed |
| [The history took 251 MB with long names](r117-history-passes-100-mb.md) | fixed |
| [A confirmed revocation never reached the fleet](r118-confirmed-revocation-is-lost.md) | fixed |
| [`revoke` exited 0 while the gateway stayed in](r120-revoke-misses-a-certificate.md) | fixed |
| [A revocation while the authority is being replaced splits the fleet](r121-authority-change-splits-the-fleet.md) | limit |
| [A rotation of the fleet key stranded gateways that have only credentials](r122-rotation-strands-a-gateway.md) | fixed |
| [A bad line of the callers file kept a withdrawn token working](r123-bad-line-keeps-a-withdrawn-token.md) | fixed |
| [An empty `--prefix` or `--expires` made a token with no limit](r124-empty-limits.md) | fixed |
| [`token` damaged a callers file in UTF-16](r125-token-damages-utf16.md) | fixed |
| [A rollback by the manual opened a guarded API, or left the gateway down](r126-rollback-opens-the-api.md) | fixed |
| [With `--gateways`, private keys that all could read gave no warning](r127-sites-keys-give-no-warning.md) | fixed |
| [A TLS chain that was cut short replaced the good one](r128-tls-chain-cut-short.md) | fixed |
| [A district that one pair or one bridge ties to the fleet was denied for as long as the block lasted](r129-tied-district-is-denied.md) | fixed |
| [With six or more sites heard one way, the fleet denied them with no mark](r130-many-heard-sites-denied-unmarked.md) | fixed |
| [A watch, a full last page and the outage list left out a heard site with no mark](r131-heard-site-left-out-unmarked.md) | fixed |
| [Two quick restarts at new addresses gave a false conflict](r132-two-quick-moves-give-a-conflict.md) | fixed |
| [An agent of several gateways that lost its link reported the fleet as down](r133-site-without-its-link-reports-all-down.md) | fixed |
| [A refused page with profiles passed its limit](r134-retry-page-passes-its-limit.md) | fixed |
| [The forwarder took elapsed time for proof that a broker had kept a message](r135-time-passes-for-proof.md) | fixed |
| [A reset could not be resumed or repaired](r136-reset-cannot-be-repaired.md) | fixed |
| [A broker's refusal passed for a broken connection](r137-refusal-passes-for-a-break.md) | fixed |
| [A client's watch gave an unseen death as witnessed](r138-merged-down-loses-its-span.md) | fixed |
| [A stream's verdict lost its mark, and an example stayed synced with no watch](r139-verdict-loses-its-mark.md) | fixed |
| [A token for one prefix could not list or audit it](r140-prefix-token-cannot-audit.md) | fixed |
| [The page retired a gateway that died while its dialog was open](r141-page-retires-the-unnamed.md) | fixed |
| [The manual's backup of a linked data folder held nothing](r142-backup-of-a-linked-folder.md) | fixed |
| [A rollback by the manual ended a center's watch](r143-rollback-ends-the-watch.md) | fixed |
| [Monitoring by the manual raised no alert for the field, and two counters were false](r144-no-alert-for-the-field.md) | fixed |
| [Each row of a site that has an API keeps a whole outage record](r145-each-api-of-a-site-keeps-a-record.md) | open |
| [`--gateways` repeated for each row what belongs to the agent](r145-site-repeats-what-is-the-agents.md) | fixed |
| [`enroll` could not go on after a full disk, and asked for a flag that it lacked](r146-half-written-credentials.md) | fixed |
| [A wide inventory took the agent to 88 MiB](r147-wide-inventory.md) | fixed |
| [A wide fade before a cut has the dead refused](r148-fade-before-a-cut-feigns-a-bridge.md) | open |
| [A crowd of new gateways jammed its seeds](r149-crowd-jams-the-key-exchange.md) | fixed |
| [After a missed key, a heal waited for further knocks](r151-heal-waits-after-a-missed-key.md) | fixed |
| [Revocations in a row keep the stolen group key in use](r152-revocations-in-a-row-keep-the-key.md) | fixed |
| [A retirement that had timed out was made later, and hid a new outage](n-abandoned-retire-takes-a-later-death.md) | fixed |
| [An agent took row numbers for ids, beside a column `listen`](n-agent-reads-row-numbers.md) | fixed |
| [An agent refused an inventory that ends in a count of rows](n-agent-refuses-a-count-of-rows.md) | fixed |
| [One block that could not be read stopped the whole history](n-bad-block-stops-the-history.md) | fixed |
| [A bench's revocation ended the fleet's key file on a spare](n-bench-ends-the-fleets-key-file.md) | fixed |
| [A link that came up for a moment behind a tie got its gateway denied](n-blink-behind-a-tie.md) | fixed |
| [A connection that broke inside a line ended a batch or a stream](n-break-inside-a-line.md) | fixed |
| [A gateway beside a block refuses the dead if their keepers count themselves cut off](n-bridge-refuses-a-finding-that-is-marked.md) | fixed |
| [One large revocation split the fleet by key](n-bulk-revocation-splits-the-fleet.md) | fixed |
| [A callers file that breaks off within its last line can lift that token's limits](n-callers-file-cut-after-a-hash.md) | fixed |
| [Several checks passed while a promise was broken](n-checks-excuse-too-much.md) | fixed |
| [After a clock was set back, the history's gaps named the wrong times](n-clock-set-back-leaves-no-gap.md) | fixed |
| [The earlier of two decisions can stand if each side of a cut loses power](n-crossing-after-two-power-cuts.md) | fixed |
| [A torn line of the history is made whole, and hides the next event](n-torn-line-is-made-whole.md) | fixed |
| [A retirement that has crossed an undoing can pass for its successor](n-marks-agree-by-chance.md) | fixed |
| [A run of a moment, just after a retirement, does not end it](n-moments-run-after-a-retirement.md) | fixed |
| [A picture's cursor missed an undoing for a gateway that had left the inventory](n-cursor-misses-a-hidden-undoing.md) | fixed |
| [Damage to the history's newest events lost an outage with no gap](n-damaged-last-events-leave-no-gap.md) | fixed |
| [One of two bridges was refused for a minute after its death](n-dead-bridge-is-refused.md) | fixed |
| [With certificates, unplugging a twin had the survivor's feeder refused for 27 s](n-dead-twin-holds-up-the-survivor.md) | fixed |
| [An agent that had lost all UDP did not find its own gateway](n-deaf-agent-does-not-find-itself.md) | fixed |
| [Bits that decayed in an open history left its events wrong](n-decayed-history-is-never-restated.md) | fixed |
| [A denial gave the address from before a move as the last](n-denial-gives-an-old-address.md) | fixed |
| [Two names that the documents gave did not exist](n-documented-names-are-missing.md) | fixed |
| [Folders in doubt hid dark gateways, and a visit to a bench cost a center its record](n-doubted-folders-hide-the-dark.md) | fixed |
| [A dropped authority's gateways kept the group key](n-dropped-authority-keeps-the-key.md) | fixed |
| [A feeder's fade had answers marked `partitioned`](n-fade-marks-a-whole-fleet.md) | fixed |
| [A feeder whose links narrow under load jammed for 10 to 15 s](n-feeder-that-narrows-jams.md) | fixed |
| [A weak gateway that had missed a revocation took up to 50 s to get the key](n-fetch-of-revocations-asks-the-wrong-gateway.md) | fixed |
| [A forwarder quit if it started while the agent's API was locked](n-forwarder-quits-at-a-locked-api.md) | fixed |
| [A dual-stack gateway stayed at the address of an IP version that had failed](n-found-at-a-dead-ip-version.md) | fixed |
| [A history with no room for a copy was not trimmed](n-full-disk-stops-trimming.md) | fixed |
| [The full links of a narrow feeder proved a block that was not there](n-full-links-prove-a-block.md) | fixed |
| [With certificates, a site that is heard one way is denied with no mark](n-heard-site-with-certificates-is-denied.md) | fixed |
| [After a heal, a held down lost its mark and kept the cut's date](n-held-down-keeps-a-cuts-date.md) | fixed |
| [A fleet that reaches only two hubs has ranges refused once one has crashed](n-hub-only-fleet-loses-a-hub.md) | open |
| [A fleet that reaches only two hubs stayed overloaded](n-hub-only-fleet-stays-overloaded.md) | fixed |
| [Inquests into running gateways fill the only way across a block](n-inquests-into-the-living-fill-a-bridge.md) | fixed |
| [Beside a tie, some of the dead were refused for as long as the block lasted](n-inquests-never-begin.md) | fixed |
| [Reloading a large inventory kept a withdrawn token working](n-inventory-holds-up-a-withdrawal.md) | fixed |
| [A gateway that returned or joined behind a tie was denied](n-joiner-behind-a-tie-is-denied.md) | fixed |
| [Junk pointers marked their holder until they had been given up](n-junk-pointers-mark-their-holder.md) | fixed |
| [A slow disk forgot every revocation](n-late-disk-forgets-revocations.md) | fixed |
| [A start on slow disks forgot the dark for good](n-late-disk-forgets-the-dark.md) | fixed |
| [A link-local address for clients on a missing interface ended the agent](n-link-local-address-for-clients.md) | fixed |
| [A loaded district with one healthy pair had members denied as its block began](n-loaded-district-denied-as-its-block-begins.md) | fixed |
| [A gateway that is cut off alone, and dies later, is dated from the cut](n-lone-cut-is-dated-as-a-death.md) | limit |
| [A long answer that overflowed a queue ruled its agent out](n-long-answer-rules-its-agent-out.md) | fixed |
| [With a utility's own CA, one blocked pair had lookups refused for 10 to over 33 s](n-long-chain-refused-across-a-blocked-pair.md) | fixed |
| [With a utility's own CA, a slow gateway jammed as it joined](n-long-chains-jam-a-slow-gateway.md) | fixed |
| [A long outage list never crossed a slow link](n-long-outage-list-never-crosses.md) | fixed |
| [A listing never crossed a narrow link](n-long-page-never-crosses-a-narrow-link.md) | fixed |
| [One range with profiles crashed a feeder's agents on IPv6](n-long-profiles-crash-ipv6-agents.md) | fixed |
| [Damage or a rollback took long profiles from stored events](n-long-profiles-lost-from-the-history.md) | fixed |
| [Renewing many revocations split off the gateways that were behind](n-long-renewal-splits-the-fleet.md) | fixed |
| [One long wait for a bridge holds every later death for 15 s](n-long-wait-for-a-bridge-sticks.md) | fixed |
| [An alert paged for dark gateways while all ran](n-low-estimate-pages-for-dark-gateways.md) | fixed |
| [A merged outage list was complete with most of a running fleet as dark](n-marked-denials-complete-an-outage.md) | fixed |
| [A merged outage list passed over what the agent beyond a cut knew](n-merged-list-passes-over-a-cut-off-agent.md) | fixed |
| [Outage lists, batches and retirements went by one agent of several](n-merged-lists-pass-over-an-agent.md) | fixed |
| [An agent of several gateways that could not send reported the fleet as down](n-mute-site-reports-all-down.md) | fixed |
| [A new watch of a dark feeder was synced without a gateway that had returned](n-new-watch-of-a-dark-feeder-asks-nobody.md) | fixed |
| [A backup of 0.6.0 that was restored onto a machine from a bench got the bench's retirements](n-old-backup-over-a-benchs-folder.md) | fixed |
| [With certificates, an old watch called clean stops silent](n-old-watch-calls-goodbyes-silent.md) | fixed |
| [One gateway that died just after a fade held all later deaths for 5 s](n-old-word-holds-later-deaths.md) | fixed |
| [One lost knock took a heal past its bound](n-one-lost-knock-delays-a-heal.md) | fixed |
| [Any client's watch set or cleared `partitioned` for the whole outage list](n-one-watchs-mark-stands-for-all.md) | fixed |
| [An outage beside a center had it marked `partitioned` for seconds](n-outage-beside-a-center-marks-it.md) | fixed |
| [A blink of the client's own link ruled its second agent out](n-own-link-rules-an-agent-out.md) | fixed |
| [The page did not say that a retirement had been made in part](n-page-miscounts-a-partial-retirement.md) | fixed |
| [A district that was cut off, and got one link back, stayed denied](n-partly-healed-district-is-denied.md) | fixed |
| [Traces and the bounds in replies named ids beyond a token's prefix](n-prefix-token-sees-other-ids.md) | fixed |
| [A busy client refused its denials beside a frozen agent behind nginx](n-proxys-handshakes-pass-for-life.md) | fixed |
| [A dead agent behind a proxy whose 503 is JSON stopped all denials](n-proxys-json-passes-for-the-agent.md) | fixed |
| [With an RSA 4096 chain, ordinary load jammed field links](n-real-chains-jam-field-links.md) | fixed |
| [A reboot with a full disk stopped forwarding](n-reboot-on-a-full-disk-stops-forwarding.md) | fixed |
| [After a broken stream, a client called goodbyes silent](n-reconnected-watch-calls-goodbyes-silent.md) | fixed |
| [A fleet can retire only 98,304 different ids in its life](n-register-holds-98304-ids.md) | limit |
| [A spare that got the fleet's key while it ran brought its bench along](n-rekeyed-spare-brings-its-bench.md) | fixed |
| [A relayed knock took the turn of a direct one](n-relayed-knock-takes-a-turn.md) | fixed |
| [A renewal in one half of a partition lost a revocation of the other](n-renewal-in-half-a-fleet.md) | fixed |
| [The cursor of a reset was taken after a trim](n-reset-cursor-outlasts-a-trim.md) | fixed |
| [A restore onto a machine from a bench brought the bench's retirements](n-restore-over-a-benchs-folder.md) | fixed |
| [A restored center listed its backup's retirements, and undid none with exit 0](n-restored-center-goes-by-its-backup.md) | fixed |
| [Lists took no account of retirements that were still to be fetched](n-retired-list-before-the-fetch.md) | fixed |
| [A retirement just after a join retired nobody](n-retirement-just-after-a-join.md) | fixed |
| [A gateway that returned beyond a cut got a false length, shown as exact](n-return-beyond-a-cut-is-exact.md) | fixed |
| [Some fetches of revocations were not encrypted](n-revocations-fetched-in-the-open.md) | fixed |
| [The roll call before a revocation missed running gateways](n-roll-call-misses-running-gateways.md) | fixed |
| [The manual's rollback opened the API if `token_file` was empty](n-rollback-with-an-empty-token-file.md) | fixed |
| [After a rollout beside a tie, a dead gateway is refused](n-rollout-beside-a-tie-refuses-the-dead.md) | open |
| [After a cut of scattered gateways, a false length was given as exact](n-scattered-cut-gives-an-exact-outage.md) | fixed |
| [An outage in a second quick cut was in neither the history nor a gap](n-second-cut-leaves-no-gap.md) | fixed |
| [A district that got one link back was denied if another was already tied](n-second-district-back-by-one-link.md) | fixed |
| [A site of several machines kept an IP version that its router had stopped passing](n-site-keeps-a-dead-ip-version.md) | fixed |
| [A block between a few gateways held every other feeder for 15 s](n-small-block-holds-other-feeders.md) | fixed |
| [The checker blamed an origin for the time in which it had no processor](n-stalled-origin-passes-for-late.md) | fixed |
| [A small site that got one link back was denied now and then, minutes later](n-small-site-back-by-one-link.md) | fixed |
| [A small site that restarted behind a pair was denied](n-small-site-returns-behind-a-pair.md) | fixed |
| [An unseen death's span can begin just after it](n-span-begins-after-a-late-up.md) | fixed |
| [A large batch behind a deep queue got that agent's gateways denied](n-stalled-answer-passes-for-silence.md) | fixed |
| [An agent that is short of CPU saves the fleet's size and new neighbors late](n-starved-agent-saves-late.md) | fixed |
| [`revoke` at a restarting agent ended the fleet key](n-revoke-at-a-restarting-agent.md) | fixed |
| [What a stolen revoker signed after step 3 does not lapse](n-stolen-revokers-work-stays.md) | fixed |
| [A streamed range outlasted its --timeout](n-stream-outlasts-its-timeout.md) | fixed |
| [A first lookup missed the twin at a distant agent that was cut off](n-twin-at-a-distant-agent.md) | fixed |
| [An id that only one center's inventory had is dark at the others once it is unretired](n-unretired-typo-is-dark-everywhere.md) | fixed |
| [Two agents that no longer watched retired nothing](n-unwatching-agents-retire-nothing.md) | fixed |
| [A center that visited a bench took what it saw there for its own fleet's](n-visit-to-a-bench-enters-the-record.md) | fixed |
| [A power cut in a folder's first seconds let a bench's record into the fleet](n-record-saved-before-its-lineage.md) | fixed |
| [A watch of a feeder behind one healthy pair never synced](n-watch-across-a-tie-never-syncs.md) | fixed |
| [A watch was accepted just after a last gasp](n-watch-after-a-last-gasp.md) | fixed |
| [As a block begins, gateways behind a slow or narrow pair are denied for seconds](n-weak-pair-is-proved-too-late.md) | open |
| [A small new fleet stays marked once a founder with a wrong seed has gone](n-whole-fleet-is-marked.md) | limit |
| [Word of a tie went round for 80 s after the heal](n-word-of-a-tie-outlives-the-heal.md) | fixed |
| [One waiting proof with a wrong number kept a gateway from being proved](n-wrong-number-uses-up-a-certificate.md) | fixed |
| [A failed reload of the inventory raised no warning](n-failed-inventory-reload-has-no-warning.md) | fixed |
| [The forwarder kept an old password for good](n-forwarder-keeps-an-old-password.md) | fixed |
| [A watch with `down_after` panicked in a storm](n-held-down-panics-beside-a-suspect.md) | fixed |
| [`outage --history` never crossed a link that keeps breaking](n-history-command-does-not-resume.md) | fixed |
| [A merged outage list omitted a gateway that was unretired beyond a cut](n-merged-list-omits-the-unretired.md) | fixed |
| [On poor links, a cut of 9 s was in no event and no gap](n-long-suspicion-leaves-no-gap.md) | fixed |
| [The page undid retirements that it had not named](n-page-undoes-the-unnamed.md) | fixed |
| [The page denied names that its agent knew, or was about to](n-page-denies-a-known-name.md) | fixed |
| [The forwarder stayed with a webhook's old address](n-webhook-stays-at-its-old-address.md) | fixed |
| [After a clock was first set, the history had outages of 57 years](n-first-setting-of-the-clock.md) | fixed |
| [A gateway that stopped cleanly twice while a stream was broken was called silent](n-second-goodbye-passes-for-silence.md) | fixed |
| [A feeder's picture had a gap in which the whole fleet was watched](n-narrow-watch-feigns-a-gap.md) | fixed |
| [A list that was merged from three sides omitted a dark gateway](n-three-sides-omit-the-unretired.md) | fixed |
| [A wrong clock hides a dark gateway from a merged list](n-merged-list-goes-by-wall-clocks.md) | fixed |
| [The page's "More" replaced a long list of the retired](n-more-replaces-the-retired.md) | fixed |
| [If nearly all behind a cut restarted, their outages were exact, and as long as the cut](n-nearly-all-restart-behind-a-cut.md) | fixed |
| [A gateway that restarted just after its retirement was dark for a moment](n-restart-just-after-a-retirement.md) | fixed |
| [After a broken stream, a retired gateway's goodbye was called silent](n-retired-goodbye-passes-for-silence.md) | fixed |
| [A retirement that was given up while it waited was still made](n-retirement-abandoned-during-its-wait.md) | fixed |
| [A relayed datagram with no messages crashed a way across a tie](n-empty-relay-crashes-a-way.md) | fixed |
| [After a heal, `silent_ms` counted the whole cut](n-silence-counted-through-a-cut.md) | fixed |
| [A gateway that had forgotten its address bridged a shared LAN](n-forgotten-address-bridges-a-lan.md) | fixed |
| [`silent` gave addresses at which a gateway never ran](n-silent-gives-a-garbage-address.md) | fixed |
| [A site that started before its name server stayed apart](n-site-before-its-resolver.md) | fixed |
| [A gateway that could not join flooded its link and its fleet](n-stuck-gateway-floods.md) | fixed |
| [A member that is no longer trusted floods every ten minutes](n-untrusted-member-floods.md) | fixed |
| [An undoing that overtook its retirement changed nothing, and exited 0](n-undoing-overtakes-a-retirement.md) | fixed |
| [After junk, rosters waited 30 s for a whole one that nobody had](n-scrambled-rosters-wait-for-one-another.md) | fixed |
| [One marked down left the outage list incomplete for good](n-marked-down-leaves-the-list-incomplete.md) | fixed |
| [Retries kept a router's stale translation alive](n-stale-translation.md) | fixed |
| [One gap in one view had hosts mark thousands of answers in a storm](n-one-gap-halves-the-count.md) | fixed |
| [A leaf that reaches only a site that is gone is denied](n-leaf-reaches-only-a-lost-site.md) | limit |
| [A host with a new disk denies the leaves that had lost its site](n-new-disk-forgets-a-lost-site.md) | fixed |
| [A stranger's refusals kept a gateway out for good](n-strangers-refusals-keep-a-gateway-out.md) | fixed |
| [A leaf that is long dead gets `retry` in the first 5 s of a host's failure](n-dead-leaf-waits-for-a-failed-host.md) | fixed |
| [An undoing from a folder in doubt sets a later retirement aside, and gives no reason](n-undoing-in-doubt-beats-a-retirement.md) | fixed |
| [A storm casts doubt on a retirement that follows it within seconds](n-storm-casts-doubt-on-a-retirement.md) | fixed |
| [Of two retirements, the merge kept the one that a sighting could end](n-merge-keeps-the-weaker-retirement.md) | fixed |
| [A center that loses power as it retires hides a run beyond the cut](n-center-dies-before-its-word.md) | fixed |
| [An undoing that only the outage file had lists an id that was never installed](n-recalled-undoing-is-bare.md) | fixed |
| [A cut into exact halves hides a run that ends in a blackout](n-neither-half-is-cut-off.md) | fixed |
| [A retirement was set aside for want of an order that the timelines showed](n-past-shows-the-order.md) | fixed |
| [A center that has missed a cut's start hides a run beyond it](n-center-missed-the-cuts-start.md) | fixed |
| [A retirement beyond a cut hides a run unless its maker speaks up](n-retirement-stands-for-want-of-a-word.md) | fixed |
| [A blackout just after a heal keeps a gateway retired that ran behind the cut](n-blackout-just-after-a-heal.md) | fixed |
| [A power cut long before a partition casts doubt on a retirement made in it](n-old-power-cut-doubts-a-retirement.md) | fixed |
| [A witness that missed a goodbye undoes the retirement that follows it](n-witness-misses-a-goodbye.md) | fixed |
| [A witness that dies with its gateway as a cut begins undoes the retirement](n-witness-dies-as-a-cut-begins.md) | open |
| [A witness from a forgotten timeline undoes a retirement](n-witness-from-a-forgotten-timeline.md) | fixed |
| [The history stored a running leaf's outage without its mark](n-stored-outage-lacks-its-mark.md) | fixed |
| [A member that only some trust holds up its feeder](n-member-that-only-some-trust.md) | limit |
| [A district behind a tie was denied by gateways that had never held it](n-stranger-is-missed-late.md) | fixed |
| [A carrier that loses under half of the leaves gets them denied](n-carrier-loses-some-leaves.md) | limit |
| [A leaf with a long keep-alive cannot be called until its next, once its hosts have restarted](n-slow-leaf-after-its-hosts-restart.md) | open |
| [A leaf's goodbye waits for the lease of a run that crashed at another address](n-goodbye-after-a-crash-and-a-move.md) | limit |
| [A goodbye that waited for a failed host was dated late](n-goodbye-dated-late.md) | fixed |
| [A leaf took a revoked certificate at a reload, and went dark](n-leaf-reloads-a-revoked-certificate.md) | fixed |
| [A command that lists a feeder through a leaf outlasted its timeout](n-short-page-outlasts-a-timeout.md) | fixed |
| [A leaf with a long chain took minutes to join on a lossy link, and never did on a narrow one](n-long-chain-keeps-a-leaf-out.md) | fixed |
| [A silent leaf with a slow lease kept watches stale](n-silent-leaf-keeps-a-new-watch-stale.md) | fixed |
| [With certificates, a host that failed just after its word got a running leaf denied with the mark](n-failed-host-uses-up-the-demands.md) | fixed |
| [A watch showed a leaf as up after its goodbye](n-watch-misses-a-leafs-goodbye.md) | fixed |
| [A dead leaf's lease kept a watch stale, though a member had its id](n-dead-leafs-lease-keeps-a-watch-stale.md) | fixed |
| [A watch kept a dead leaf's address for the member that had its id](n-watch-keeps-a-dead-leafs-address.md) | fixed |
| [A gateway that was short of CPU read ciphertext as messages](n-ciphertext-read-as-messages.md) | fixed |

## Found in release 0.7.0 before it shipped

| Bug | Status |
|---|---|
| [A blocked district is denied if it, or its only way, is short of CPU](s-district-beside-lag-is-denied.md) | open |
| [A blocked gateway is denied if the whole machine of its only way lags](s-gateway-behind-a-slow-machine-is-denied.md) | open |
| [A leaf that no disk lists is denied after a blackout](s-leaf-that-no-disk-lists.md) | open |
| [An agent with the default budget cannot hold back the downs of a large outage](s-small-agent-holds-too-few-downs.md) | open |
| [Gateways of 0.6.1 admit what an old copy of the authority has revoked](s-old-copy-beside-0-6-1.md) | open |
| [Two agents miss twin leaves behind NAT](s-twin-leaves-across-a-partition.md) | open |
| [Whoever has `ca.crt` can keep newcomers from a seed](s-flood-with-ca-crt.md) | open |
| [A NAT that keeps the port gave no `short_binding`](s-kept-port-hides-a-short-binding.md) | fixed |
| [A backhaul that blinked passed for a jam](s-blinking-backhaul-passes-for-a-jam.md) | fixed |
| [A batch of leaves jammed a narrow link](s-batch-of-leaves-jams-a-narrow-link.md) | fixed |
| [A busy center blamed its budget](s-busy-center-blames-its-budget.md) | fixed |
| [A canceled request froze an agent's watches for a minute](s-cancel-freezes-watches.md) | fixed |
| [A center refused pipelining clients in a storm](s-center-refuses-pipelines-in-a-storm.md) | fixed |
| [A center's watch of the whole fleet never became synced](s-wide-watch-never-syncs.md) | fixed |
| [A client denied and retired a leaf that one of its agents reached](s-leaves-of-an-isolated-host.md) | fixed |
| [A client that hung up stalled the center](s-client-that-hangs-up-stalls-the-center.md) | fixed |
| [A client's watch said that a leaf had run after its death](s-client-dates-a-leafs-death-late.md) | fixed |
| [A comment with a comma stopped the agent](s-comment-with-a-comma.md) | fixed |
| [A crash loop with runs of an eighth of a second held up its feeder](s-briefest-crash-loop-holds-its-feeder.md) | fixed |
| [A cut that healed while the watch was stale left a false date](s-heal-during-a-stale-watch.md) | fixed |
| [A dead leaf's lease undid its retirement](s-lease-undoes-a-retirement.md) | fixed |
| [A decision that did nothing exited 0](s-decision-for-nothing-exits-0.md) | fixed |
| [A district that restarted behind a narrow pair was denied after its joins were acknowledged](s-restart-behind-a-narrow-pair.md) | fixed |
| [A down between slow neighbors is dated after the death](s-down-between-slow-neighbors-is-dated-late.md) | fixed |
| [A dropped revocation kept gateways out for good](s-dropped-revocation-keeps-gateways-out.md) | fixed |
| [A feeder that tripped behind a firewall was refused for the whole block](s-feeder-trips-behind-a-firewall.md) | fixed |
| [A flapping port broke a leaf's plan](s-flapping-port-breaks-a-plan.md) | fixed |
| [A fleet that had given up its hosts stayed marked](s-fleet-without-hosts-stays-marked.md) | fixed |
| [A full disk withheld a stored alarm](s-full-disk-withholds-an-alarm.md) | fixed |
| [A gateway at another's former address took its own id for disputed](s-former-address-is-told-of-a-twin.md) | fixed |
| [A gateway that dies just after a fade holds up the dead around it](s-dead-gateway-passes-for-hidden.md) | fixed |
| [A gateway that had missed a replacement refused the right files](s-missed-replacement-refuses-the-reload.md) | fixed |
| [A gateway that kept lagging never had a roster, so its outage list was never complete](s-lagging-fleet-has-no-roster.md) | fixed |
| [A host answered leaves from the wrong address](s-host-answers-from-the-wrong-address.md) | fixed |
| [A host that could not save its leaves did not warn](s-failed-save-of-hosting.md) | fixed |
| [A host that had missed a leaf's longer keep-alive denied it](s-host-misses-a-longer-keepalive.md) | fixed |
| [A host that was cut off failed its leaves' requests](s-cut-off-host-fails-its-leaves.md) | fixed |
| [A host took a refused lookup for no such member](s-refused-lookup-ends-a-conflict.md) | fixed |
| [A hub refused its own clients while thousands joined through it](s-hub-refuses-its-clients-in-a-mass-join.md) | fixed |
| [A hung disk gave a return a late date](s-hung-disk-dates-a-return-late.md) | fixed |
| [A late feed's `up` closed an outage that still lasted](s-late-up-closes-a-live-outage.md) | fixed |
| [A leaf beyond the list's 98,304 ids was dropped in silence](s-list-of-leaves-is-full.md) | fixed |
| [A leaf forgot the address that reaches a site](s-leaf-forgets-the-address-that-works.md) | fixed |
| [A leaf had no address if one site saw a NAT](s-leaf-has-no-address-by-its-id.md) | fixed |
| [A leaf kept a stale translation for ever](s-leaf-keeps-a-stale-translation.md) | fixed |
| [A leaf never learned that a host was revoked](s-leaf-trusts-a-revoked-host.md) | fixed |
| [A leaf of new hosts held its feeder up for 10 s](s-leaf-of-new-hosts-holds-its-feeder.md) | fixed |
| [A leaf of two new hosts knew only one](s-leaf-of-two-new-hosts-knows-one.md) | fixed |
| [A leaf that became a member was its own twin for a moment](s-late-datagram-makes-a-twin.md) | fixed |
| [A leaf that could send and not receive had its feeder refused for good](s-deaf-leaf-holds-its-feeder.md) | fixed |
| [A leaf was denied before it tried its backup link](s-leaf-denied-before-its-backup-link.md) | fixed |
| [A leaf's certificate gets its thief the group key](s-leafs-certificate-is-a-members.md) | impossible |
| [A leaf's crash got the reason of an earlier run's end](s-crash-gets-an-earlier-goodbye.md) | fixed |
| [A leaf's own agent among several ended watches and retirements](s-leaf-agent-ends-a-watch.md) | fixed |
| [A list of names that 0.6.1 had cut short passed for whole](s-cut-names-pass-for-whole.md) | fixed |
| [A lost site took a leaf over its plan](s-lost-site-breaks-a-plan.md) | fixed |
| [A member that had been paused was told to run as a leaf](s-paused-member-is-told-to-be-a-leaf.md) | fixed |
| [A member's down had no mark, though a leaf with its id might run](s-members-down-unmarked-beside-a-leaf.md) | fixed |
| [A new watch said up for a dead leaf](s-new-watch-says-up-for-a-dead-leaf.md) | fixed |
| [A power cut left half a group key in the data folder](s-half-written-key-is-left.md) | fixed |
| [A purge left group keys in a linked data folder](s-purge-leaves-group-keys.md) | fixed |
| [A reload advised a restart that could not succeed](s-reload-advises-a-restart-that-fails.md) | fixed |
| [A reload failed because an unchanged name did not resolve](s-reload-needs-the-name-server.md) | fixed |
| [A reload took a certificate that its neighbors did not trust](s-step-4-before-step-2.md) | fixed |
| [A reload took an inventory that was being written](s-inventory-read-in-part.md) | fixed |
| [A reloaded host kept a key that followed from its old private key](s-reloaded-host-keeps-its-key.md) | fixed |
| [A retired leaf marked the outage list for good](s-withdrawn-leaf-marks-the-list.md) | fixed |
| [A retired leaf that lost power with its host stayed retired](s-leaf-loses-power-with-its-host.md) | fixed |
| [A retired leaf that ran behind a cut stayed retired](s-leaf-runs-behind-a-cut.md) | fixed |
| [A returner of a large fleet was denied by its seed's fleet](s-returner-denied-by-its-seeds-fleet.md) | fixed |
| [A rollback left a leaf down, and had a center list running leaves as dark](s-rollback-denies-leaves.md) | fixed |
| [A second address that was not routed isolated a gateway](s-unrouted-source-isolates-a-gateway.md) | fixed |
| [A second trim on a full disk tore the history](s-second-trim-tears-the-history.md) | fixed |
| [A sighting from an old island doubted any later retirement](s-old-island-doubts-every-retirement.md) | fixed |
| [A silent leaf held back a stream's verdicts on members](s-silent-leaf-holds-back-downs.md) | fixed |
| [A site that is most of its fleet stayed cut off at a dead IP version](s-site-of-half-the-fleet-keeps-a-dead-ip-version.md) | fixed |
| [A step back of the clock lost a held alarm](s-step-back-loses-a-held-alarm.md) | fixed |
| [A stranded leaf spent its plan on DNS](s-stranded-leaf-spends-on-dns.md) | fixed |
| [A stranded leaf with two uplinks never slowed down](s-stranded-leaf-with-two-uplinks.md) | fixed |
| [A torn first line made the outage list incomplete for a day](s-torn-first-line.md) | fixed |
| [A trace across a block did not end with its target](s-trace-ends-elsewhere.md) | fixed |
| [A watch kept a leaf's old address while a site was deaf](s-watch-keeps-a-leafs-old-address.md) | fixed |
| [A watch kept a twin that had stopped beside a slow one](s-watch-keeps-a-stopped-twin.md) | fixed |
| [A witness that died at its alarm undid a retirement](s-witness-dies-at-its-alarm.md) | fixed |
| [A woken leaf passed for restarted](s-woken-leaf-passes-for-restarted.md) | fixed |
| [A wrong clock made an outage of a retired gateway's return](s-wrong-clock-darkens-a-return.md) | fixed |
| [Adding an intermediate CA to `ca.crt` shut the gateway out](s-intermediate-in-ca-crt.md) | fixed |
| [Adding many hosts had slow leaves denied](s-new-hosts-deny-slow-leaves.md) | fixed |
| [After a center's restart, a dead leaf's lease ended its outage](s-old-lease-ends-an-outage-after-a-restart.md) | fixed |
| [After a site's long outage, one lost try missed L4](s-long-outage-slows-the-return.md) | fixed |
| [An IPv6 address that works only at its site was given out beside an IPv4 uplink](s-lan-of-the-other-ip-version.md) | fixed |
| [An agent with 430 stale watches passed 64 MiB](s-watch-garbage-swells-the-agent.md) | fixed |
| [An alert paged for a storm in a fleet with many leaves](s-leaves-page-for-a-storm.md) | fixed |
| [An earlier run's long lease kept a dead leaf up](s-earlier-lease-keeps-a-leaf-up.md) | fixed |
| [An isolated gateway found itself at an address that its machine had lost](s-found-at-a-lost-address.md) | fixed |
| [An isolated leaf among a client's agents was denied, and had its feeder refused](s-isolated-leaf-blocks-its-feeder.md) | fixed |
| [An outage after an undoing had an id that had ended](s-undone-retirement-has-a-used-id.md) | fixed |
| [An outage of 8 s between slow neighbors was in no event and no gap](s-short-outage-between-slow-neighbors-is-missed.md) | fixed |
| [An outage that ended before its verdict was in no event and no gap](s-outage-before-its-verdict-has-no-gap.md) | fixed |
| [An outage was counted from its verdict](s-outage-counted-from-its-verdict.md) | fixed |
| [An overrun gateway turned its lag into loss](s-overrun-gateway-turns-lag-into-loss.md) | fixed |
| [Answers hid that a member and a leaf had one id](s-conflict-of-member-and-leaf-hidden.md) | fixed |
| [Any member could pass for a host](s-member-passes-for-a-host.md) | fixed |
| [Behind a firewall, queries and answers for strangers were lost](s-firewall-cuts-off-strangers.md) | fixed |
| [Beside slow machines, word of a hidden gateway goes round for three times its lease](s-hidden-word-outlives-its-lease.md) | fixed |
| [Beside the last build, a revoked leaf was never told](s-badge-field-in-the-middle.md) | fixed |
| [Constraints on directory names that are not critical are ignored](s-constraints-that-are-not-critical.md) | impossible |
| [Four warnings had no series while nobody had them](s-warning-codes-beyond-32.md) | fixed |
| [Hung disks at a start let a revoked gateway in](s-hung-disks-let-the-revoked-in.md) | fixed |
| [Ids that never ran were named as `silent`](s-garbage-named-silent.md) | fixed |
| [In a fleet of over 1,024, a gateway that joined beside a block was denied a minute later](s-arrival-in-a-large-fleet-lapses.md) | fixed |
| [Java's standard client got a new connection for each lookup](s-each-connection-of-javas-client-is-closed.md) | fixed |
| [Junk in a gateway's memory undoes a retirement](s-junk-lease-undoes-a-retirement.md) | fixed |
| [New disks vouched for each other's retirements](s-new-disks-vouch-for-each-other.md) | fixed |
| [No leaf joined after a storm that took half the members](s-leaves-cannot-join-after-a-storm.md) | fixed |
| [Of a member and a leaf with one id, a watch kept the one that had stopped](s-watch-keeps-the-stopped-namesake.md) | fixed |
| [On an overrun machine, gateways with clients starve the others, which are denied](s-clients-starve-their-housemates.md) | fixed |
| [One lost question to a host hid a conflict](s-lost-question-hides-a-conflict.md) | fixed |
| [One slow verdict, or a fade elsewhere, blurred the dates of unrelated outages](s-one-slow-verdict-blurs-every-date.md) | fixed |
| [One starved machine holds all of a storm's dead for over 10 s](s-starved-machine-holds-every-death.md) | fixed |
| [One step's events beyond the 16,384th were dropped](s-large-step-drops-events.md) | fixed |
| [Part of a site stayed at an IP version that its uplink had lost](s-large-site-stays-at-a-dead-ip-version.md) | fixed |
| [Replacing the authority could leave the old group key in use](s-old-key-outlasts-the-replacement.md) | fixed |
| [Requests within the manual's limits were refused as overloaded](s-memory-classes-do-not-fit-the-limits.md) | fixed |
| [Restarts passed for a block, and held the whole fleet's dead](s-restarts-pass-for-a-block.md) | fixed |
| [Retired leaves ended the mark of a long partition](s-retired-leaves-end-the-mark.md) | fixed |
| [Silent leaves kept a stream from naming the survivors](s-silent-leaves-fill-the-window.md) | fixed |
| [The count by a tag passed over a twin](s-count-by-tag-passes-a-twin.md) | fixed |
| [The end of a pair took its link for 64 kbit/s, and its district was denied after a restart](s-block-passes-for-a-narrow-link.md) | fixed |
| [The examples sent a crew to no address](s-isolate-examples-give-no-address.md) | fixed |
| [The fleet's last leaves marked their feeder for good once they were retired](s-retired-last-leaf-marks-its-feeder.md) | fixed |
| [The hosts' restart denied slow leaves behind NAT](s-hosts-restart-denies-slow-leaves.md) | fixed |
| [The key kept changing for 80 s after step 5](s-key-keeps-changing-after-step-5.md) | fixed |
| [The manual's account of `ahead` skipped the first stretch](s-manual-on-ahead-skips-a-stretch.md) | fixed |
| [The mark did not return when the retirements that had ended it were undone](s-mark-stays-off-after-an-undoing.md) | fixed |
| [The mark ended after a day of a partition](s-mark-ends-after-a-day.md) | fixed |
| [The status page misled about leaves, twins and gateways that it had not watched](s-page-misleads-about-leaves-and-unwatched-gateways.md) | fixed |
| [Three browser tests failed on a loaded machine](s-browser-tests-fail-on-a-loaded-machine.md) | fixed |
| [Two leaves with one id did not warn](s-cloned-leaves-do-not-warn.md) | fixed |
| [Two leaves with one id hid their conflict at two hosts of a site](s-twin-leaves-settle-at-two-hosts.md) | fixed |
| [Two unrelated troubles hold all of a fleet's dead for 20 s](s-two-troubles-extend-a-hold.md) | fixed |
| [Upgraded agents amid 0.6.1 denied every leaf](s-upgraded-agents-deny-every-leaf.md) | fixed |
| [Watchers that kept up were cut off as slow readers](s-prompt-watchers-are-cut-off.md) | fixed |
| [With a fleet key, replays brought a dead leaf up in a watch](s-replays-bring-a-leaf-up.md) | fixed |
| [With over 90,112 revocations, step 3 never ended](s-full-register-cannot-be-renewed.md) | fixed |
| [`--retired` gave a part with exit 0](s-part-of-the-retirements-passes-for-all.md) | fixed |
| [`../key` was not found from a linked folder of settings](s-path-up-from-a-linked-folder.md) | fixed |
| [`SIGHUP` ended the forwarder in silence](s-hangup-ends-the-forwarder.md) | fixed |
| [`authority status` misjudged revoked ids, both ways](s-status-misjudges-the-revoked.md) | fixed |
| [`authority status` passed a step 3 that had failed](s-status-passes-a-failed-step-3.md) | fixed |
| [`expect_gateways` that counted leaves kept every leaf out](s-expect-gateways-keeps-leaves-out.md) | fixed |
| [`find` denied names with letters such as ø and ł](s-find-denies-stroked-letters.md) | fixed |
| [`revoke --replaced` shut out gateways that it could not ask](s-replaced-revokes-the-unasked.md) | fixed |
| [`revoke` through an inner row of `--gateways` was never confirmed](s-revocation-in-a-site-is-never-confirmed.md) | fixed |
| [`silent_ms` reached back past an answer](s-silent-ms-reaches-back.md) | fixed |
| [`status --by` ignored `--max-age`, and a twin behind NAT had a garbled address](s-count-by-tag-ignores-max-age.md) | fixed |
| [`status` called the leaves](s-status-calls-the-leaves.md) | fixed |
| [`why` said that gateways which died together had outlived one another](s-why-invents-an-order-of-failure.md) | fixed |
| [`why` through a leaf and a center called an unknown id dark](s-why-takes-a-leafs-report.md) | fixed |
