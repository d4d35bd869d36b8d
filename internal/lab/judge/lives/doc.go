// Package lives has only tests. They play the lives of leaves at random: restarts, keep-alives of up to an hour, moves,
// changes between leaf and member, twins and retirements, among faults of hosts, carriers and centers.
// They judge answers, watches, the outage list and the history by which run had each id at each time.
package lives
