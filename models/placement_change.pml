/*
 * Adding a directory node. One register moves from replicas {0, 1, 2} to {0, 1, 3}, while each node
 * adopts the new cluster file at its own time. directory.pml covers restarts and damaged disks, and
 * describes the abstractions.
 */

#define BALLOT_COUNT 3
#define ADDED_NODE 3
#define BIT(item) (1 << (item))
#define MAX(left, right) ((left) > (right) -> (left) : (right))

#define PREPARING 0
#define ACCEPTING 1
#define COMMITTED 2

typedef Replica {
  byte promised;
  byte accepted;
  bit has_new_placement;
  byte donor_mask;
}

typedef Round {
  /* The placement of the round's proposer. */
  bit has_new_placement;
  byte phase;
  byte voter_mask;
  byte reported_ballot;
  byte value;
}

Replica replicas[4];
Round rounds[BALLOT_COUNT + 1];
hidden byte item;
hidden byte later;

#define SELF replicas[self]
#ifdef ADDED_NODE_NEEDS_ONE_DONOR
#define IS_RECOVERED (SELF.donor_mask != 0)
#else
#define IS_RECOVERED (SELF.donor_mask == 3)
#endif
#define HOLDS_SHARD (self < 2 || (self == 2 -> !SELF.has_new_placement : IS_RECOVERED))
#ifdef VOTE_IGNORES_PLACEMENT
#define HEARS(ballot) true
#else
#define HEARS(ballot) (SELF.has_new_placement == rounds[ballot].has_new_placement)
#endif
#define CAN_VOTE(ballot) (HOLDS_SHARD && HEARS(ballot) && SELF.promised <= ballot)
#define COMPLETES_QUORUM(ballot) (rounds[ballot].voter_mask & ~BIT(self))

inline promise(ballot) {
  CAN_VOTE(ballot) && rounds[ballot].phase == PREPARING;
  SELF.promised = ballot;
  if
  :: rounds[ballot].voter_mask = BIT(self);
    rounds[ballot].reported_ballot = SELF.accepted
  :: COMPLETES_QUORUM(ballot) ->
    item = MAX(SELF.accepted, rounds[ballot].reported_ballot);
    rounds[ballot].value = rounds[item].value | BIT(ballot);
    rounds[ballot].phase = ACCEPTING;
    rounds[ballot].voter_mask = 0
  fi
}

inline accept(ballot) {
  CAN_VOTE(ballot) && rounds[ballot].phase != PREPARING;
  SELF.promised = ballot;
  SELF.accepted = ballot;
  if
  :: rounds[ballot].voter_mask = BIT(self)
  :: COMPLETES_QUORUM(ballot) ->
    rounds[ballot].phase = COMMITTED;
    for (item : 1 .. BALLOT_COUNT) {
      for (later : item + 1 .. BALLOT_COUNT) {
        assert(rounds[item].phase != COMMITTED || rounds[later].phase != COMMITTED ||
               rounds[later].value & BIT(item))
      }
    }
  fi
}

inline copy_from(donor) {
#ifdef COPY_IGNORES_PLACEMENT
  self == ADDED_NODE;
#else
  self == ADDED_NODE && replicas[donor].has_new_placement;
#endif
  SELF.promised = MAX(SELF.promised, replicas[donor].promised);
  SELF.accepted = MAX(SELF.accepted, replicas[donor].accepted);
  SELF.donor_mask = SELF.donor_mask | BIT(donor)
}

proctype run_replica(byte self) {
end:
  do
  :: atomic { promise(1) }
  :: atomic { promise(2) }
  :: atomic { promise(3) }
  :: atomic { accept(1) }
  :: atomic { accept(2) }
  :: atomic { accept(3) }
  :: atomic { copy_from(0) }
  :: atomic { copy_from(1) }
  :: SELF.has_new_placement = 1
  od
}

init {
  byte index;
  atomic {
    for (index : 1 .. BALLOT_COUNT) {
      if
      :: rounds[index].has_new_placement = 1
      :: skip
      fi
    };
    replicas[ADDED_NODE].has_new_placement = 1;
    for (index : 0 .. ADDED_NODE) { run run_replica(index) }
  }
}
