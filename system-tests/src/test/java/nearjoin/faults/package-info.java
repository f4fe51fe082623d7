/**
 * Faults, and the nights in which they strike. A {@link nearjoin.faults.Scenario} drives any {@link
 * nearjoin.faults.Cluster}: the real processes here, or the one-JVM cluster of {@code
 * nearjoin.simulation}.
 *
 * <h2>Longer runs</h2>
 *
 * <pre>{@code
 * # Clusters in one JVM, with power cuts. -Dfirst.seed=73 -Dseeds=1 replays one seed
 * ./test only SimulationTest -Dseeds=10000
 * # The same under changing rules. ProcessFaultsTest takes -Drules=true
 * ./test only 'SimulationTest#*EachRule' -Druled.seeds=1000
 * # The same while offices' maps and a rule's placeholders change
 * ./test only 'SimulationTest#*MapsChange' -Druled.seeds=1000
 * # The same while hubs join, take over cells, slices and votes, and are destroyed
 * ./test only 'SimulationTest#*Hubs*' -Dhub.seeds=1000
 * # The same with verdicts and erasures. ProcessFaultsTest takes -Dreviewed=true
 * ./test only 'SimulationTest#verdicts*' -Dreviewed.seeds=1000
 * # The same, and overlapping runs, while clerks check unsaved records
 * ./test only '*SimulationTest#checks*' -Dchecked.seeds=200
 * ./test only 'SimulationTest#searches*' -Dsearched.seeds=200
 * # Verdicts and findings against a model, over nights with changed rules and settings
 * ./test only VerdictModelTest -Dverdict.seeds=40
 * # The webhook under the same faults
 * ./test only WebhookSimulationTest -Dwebhook.seeds=100
 * # Entities and their feed against a model: in tiny segments, and on clusters with erasures, killed leaders and restores
 * ./test only 'EntityNightsTest,EntitySimulationTest' -Dentity.seeds=200 \
 *   -Dentity.clusters=30
 * # Overlapping runs and interim results
 * ./test only OverlapSimulationTest -Doverlaps=1000 -Druled.overlaps=200 \
 *   -Derasing.overlaps=200 -Dwitnessed.overlaps=200 -Ddrifting.overlaps=200 -Dhub.overlaps=200
 * # Random amendments of the plan, while offices, owners and leaders fail
 * ./test only 'OverlappingRunsTest#*Amended' -Dschedules=1000
 * # Real processes under SIGKILL, SIGSTOP and partitions. -Dhubs=5 adds hubs
 * ./test only ProcessFaultsTest -Doffices=100 -Dcells=4 -Dnights=4 -Drecords=40000 \
 *   -Dcluster.members=1000 -Dfaults=6 -Dgap.ms=3000
 * # The same on hubs, with users of every feature. It takes -Drules=true and -Dslices=2 too
 * ./test only FeatureFaultsTest -Dseed=$RANDOM -Doffices=4 -Dhubs=5 -Dnights=7 -Dfaults=4 \
 *   -Dgap.ms=2500
 * # The same while owners flap beside busy standbys, and witnesses are suspended
 * ./test only FeatureFaultsTest -Dseed=$RANDOM -Dhubs=5 -Dnights=4 -Dflaps=true -Dsilences=true
 * # Stated losses against a model, as an office goes back to old disks and backups
 * ./test only RollbacksTest -Drollback.seeds=100
 * # An office, a witness or both go back under load, with cuts, failovers and changes of witnesses
 * ./test only RollbackSimulationTest -Dwitnessed.seeds=200 -Dhub.rollbacks=50
 * ./test only 'ProcessFaultsTest#*GoBack' -Doffices=6 -Ddays=10 -Dclerks=8
 * # sync --follow while the database, sync and the node are killed
 * ./test only 'Follow*Test#*AfterKills' -Dfollow.seeds=20 -Doffices=4
 * # The store under power cuts and full disks
 * ./test only StoreCrashTest -Dstore.seeds=1000
 * # Erased words in every file, after restores, interrupted erasures, interim results and replaced voters
 * ./test only ErasedHistoriesTest -Derased.seeds=50
 * # Pairs within one token of the threshold
 * ./test only EdgeRecordsTest -Dedges=100
 * # Such pairs in a join that is large enough to use keys
 * ./test only EdgeSignaturesTest -Dedge.pairs=500000
 * # A sliced cell whose hubs are added, paused, wiped and damaged
 * ./test only SlicedCellTest -Dschedules=200
 * # A join of many blocks, by anchors, against a plain scan
 * ./test only AnchorJoinTest -Dseeds=100
 * # A cell in many segments and passes, against brute force
 * ./test only SegmentedJoinTest -Dseeds=500
 * # Every decoder on mangled bytes
 * ./test only '*FuzzTest,!ConversationFuzzTest' -Dfuzz.times=100 -Dfuzz.seed=$RANDOM
 * # Sixty nights on six processes, with faults. Bytes and disk for a record must not grow
 * scripts/nights
 * # A new, empty cluster on any machines, which you break and heal meanwhile
 * scripts/check-promises --cluster DIR --seconds 300
 * }</pre>
 *
 * <p>{@code AgedClusterTest} gives a cluster a past in a seeded order, and then carries out the
 * runbook's recoveries, whole and broken off; {@code -Daged.seeds=30} runs more. {@code
 * AgeingClusterTest} takes a cluster through nights, reruns, snapshots, restarts and over 1,200
 * runs, and holds every voter's answers to a model. {@code CheckerBitesTest}, {@code
 * OverlapBitesTest} and {@code ErasureBitesTest} show that the checker catches copies of the
 * program with a safeguard taken out.
 */
package nearjoin.faults;
