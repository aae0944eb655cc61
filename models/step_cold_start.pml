/*
 * Power loss and lost disks, any number of each, while a shard moves from the nodes of OLD_MASK to
 * those of NEW_MASK. WITH_REVERSAL adds a third placement that undoes the step at any time.
 * MAX_LOSS_COUNT keeps the larger variants small: it limits the lost disks, and all nodes lose power
 * together.
 *
 * It asserts that no majority votes without the saved change, and that a cold start is allowed once
 * all nodes have the last placement, unless more than TOLERATED_LOSS_COUNT disks were lost.
 * RELEASE_0_5_0 has no check.
 *
 * A change is saved in one step, and so is a recovery once its donors have recorded its request.
 * A node that has voted gets no second handover. placement_change.pml covers both abstractions, and
 * timeline.pml old disks.
 */

#ifndef OLD_MASK
#define OLD_MASK 7
#define NEW_MASK 11
#endif
#define NODE_COUNT 5
#define ALL_MASK (OLD_MASK | NEW_MASK)
#define BIT(item) (1 << (item))
#define COUNT(mask) \
  (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1) + ((mask) >> 4 & 1))
#define IS_MAJORITY(mask, all) (2 * COUNT((mask) & (all)) > COUNT(all))

#define OLD 0
#define NEW 1
#define REVERSED 2
#ifdef WITH_REVERSAL
#define LAST_PLACEMENT REVERSED
#else
#define LAST_PLACEMENT NEW
#endif
#if defined(WITH_REVERSAL) || OLD_MASK == 1
#define TOLERATED_LOSS_COUNT 0
#else
#define TOLERATED_LOSS_COUNT 1
#endif
#ifdef MAX_LOSS_COUNT
#define LAST_LOSS_COUNT MAX_LOSS_COUNT
#define MAY_LOSE_DISK (loss_count < MAX_LOSS_COUNT)
#else
#define LAST_LOSS_COUNT (TOLERATED_LOSS_COUNT + 1)
#define MAY_LOSE_DISK true
#endif
#define GET_MASK(placement) (placement == NEW -> NEW_MASK : OLD_MASK)
#define GET_RECOVERING_MASK(from, to) (COUNT(to) < COUNT(from) -> to : to & ~from)

/* Each mask has a bit per node. */
byte placement_masks[REVERSED + 1];
byte voted_masks[REVERSED + 1];
byte recovered_mask;
byte source_mask;
byte intact_mask;
byte settled_mask;
byte holder_mask;
/* By placement: the nodes that have not seen the step away from it finished. */
byte open_masks[NEW + 1];
/* By added node: the nodes that know no other disk of it, and those of them that it has asked. */
byte witness_masks[NODE_COUNT];
byte asked_masks[NODE_COUNT];
/* 1 plus the placement in which the change was saved. */
byte saved_placement;
byte loss_count;
hidden byte item;
hidden byte peer_mask;
hidden byte counted_mask;
hidden byte required_mask;
hidden byte is_allowed;

#define HAS(mask) ((mask) >> self & 1)
#define PLACEMENT (HAS(placement_masks[NEW]) + 2 * HAS(placement_masks[REVERSED]))
#define OWN_MASK GET_MASK(PLACEMENT)
#define PREVIOUS_MASK (PLACEMENT == NEW -> OLD_MASK : NEW_MASK)
#define RECOVERING_MASK GET_RECOVERING_MASK(PREVIOUS_MASK, OWN_MASK)
#define PEER_MASK placement_masks[PLACEMENT]
#define IS_RECOVERING (HAS(OWN_MASK) && !HAS(recovered_mask))

#define CLEAR_BIT(mask) mask = mask & ~BIT(self)
#define SET_BIT(mask, value) mask = mask & ~BIT(self) | (value) << self

inline clear_handover() {
  CLEAR_BIT(source_mask);
  CLEAR_BIT(open_masks[OLD]);
  CLEAR_BIT(open_masks[NEW]);
  for (item : 0 .. NODE_COUNT - 1) {
    CLEAR_BIT(witness_masks[item]);
    CLEAR_BIT(asked_masks[item])
  };
  skip
}

inline move_to_next_placement() {
  item = PLACEMENT;
  CLEAR_BIT(placement_masks[item]);
  SET_BIT(placement_masks[item + 1], 1)
}

inline adopt_placement() {
  PLACEMENT < LAST_PLACEMENT;
  SET_BIT(open_masks[OLD], (PLACEMENT == OLD || (HAS(open_masks[OLD]) && !HAS(settled_mask))));
  SET_BIT(open_masks[NEW], (PLACEMENT == NEW));
  move_to_next_placement();
  for (item : 0 .. NODE_COUNT - 1) {
    if
    :: OWN_MASK & BIT(item) ->
      CLEAR_BIT(asked_masks[item]);
      SET_BIT(witness_masks[item], (HAS(PREVIOUS_MASK) && !(PREVIOUS_MASK & BIT(item)) &&
                                    !(HAS(open_masks[OLD]) && (OLD_MASK & BIT(item)))))
    :: else
    fi
  };
  SET_BIT(source_mask, HAS(recovered_mask));
  SET_BIT(recovered_mask, HAS(recovered_mask & OWN_MASK & ~RECOVERING_MASK));
  CLEAR_BIT(settled_mask)
}

inline observe_end_of_step() {
  HAS(open_masks[OLD] | open_masks[NEW]) && (voted_masks[PLACEMENT] & RECOVERING_MASK) == RECOVERING_MASK;
  clear_handover();
  SET_BIT(settled_mask, 1);
  SET_BIT(intact_mask, HAS(intact_mask & OWN_MASK));
  SET_BIT(holder_mask, HAS(holder_mask & OWN_MASK))
}

inline cut_power() {
  CLEAR_BIT(recovered_mask);
  CLEAR_BIT(source_mask)
}

inline lose_disk() {
  cut_power();
  clear_handover();
  CLEAR_BIT(intact_mask);
  CLEAR_BIT(settled_mask);
  CLEAR_BIT(holder_mask);
#ifndef WITNESS_IGNORES_DISK_IDS
  witness_masks[self] = witness_masks[self] & ~asked_masks[self];
#endif
  asked_masks[self] = 0;
  loss_count = loss_count + (loss_count < LAST_LOSS_COUNT)
}

inline ask_donors(donor_mask) {
  asked_masks[self] = asked_masks[self] | (donor_mask) & witness_masks[self];
#ifndef ONLY_REPLICA_VOUCHES_FOR_ALL
  /* The only previous replica vouches for no node that three others could have served. */
  counted_mask = 0;
  for (item : 0 .. NODE_COUNT - 1) {
    counted_mask = counted_mask | (witness_masks[item] & ~asked_masks[item] & 1) << item
  };
  for (item : 0 .. NODE_COUNT - 1) {
    if
    :: OLD_MASK == 1 && NEW_MASK == 31 && ((donor_mask) & 1) && counted_mask == BIT(item) ->
      witness_masks[item] = 0
    :: else
    fi
  };
#endif
  skip
}

inline finish_recovery(donor_mask) {
  ask_donors((donor_mask) & ~BIT(self));
  SET_BIT(holder_mask, ((holder_mask & intact_mask & (donor_mask)) != 0));
  SET_BIT(recovered_mask, 1);
  SET_BIT(intact_mask, 1);
  SET_BIT(settled_mask, 1);
  SET_BIT(voted_masks[PLACEMENT], 1)
}

#define MAY_USE_HANDOVER (HAS(source_mask) || HAS(RECOVERING_MASK & ~voted_masks[PLACEMENT]))
#define IS_QUORUM(mask, available_mask, all) \
  (((mask) & ~((available_mask) & (all))) == 0 && COUNT(mask) == COUNT(all) / 2 + 1)

#if defined(RELEASE_0_5_0)
#define HAS_INTACT_MAJORITIES true
#elif defined(CHECK_IGNORES_PREVIOUS_REPLICAS)
#define HAS_INTACT_MAJORITIES IS_MAJORITY(counted_mask, OWN_MASK)
#else
#define HAS_INTACT_MAJORITY(placement) \
  (!(open_masks[placement] & required_mask) || IS_MAJORITY(counted_mask, GET_MASK(placement)))
#define HAS_INTACT_MAJORITIES \
  (IS_MAJORITY(counted_mask, OWN_MASK) && \
   ((settled_mask & required_mask) || (HAS_INTACT_MAJORITY(OLD) && HAS_INTACT_MAJORITY(NEW))))
#endif

inline check_cold_start() {
  peer_mask = PEER_MASK;
  required_mask =
    (!(settled_mask & OWN_MASK) && ((open_masks[OLD] | open_masks[NEW]) & OWN_MASK) -> ALL_MASK : OWN_MASK);
  counted_mask = intact_mask & peer_mask;
#ifndef ADDED_NODES_COUNT_AS_LOST
  for (item : 0 .. NODE_COUNT - 1) {
    counted_mask = counted_mask | BIT(item) * IS_MAJORITY(witness_masks[item] & intact_mask & peer_mask,
                                                         (OLD_MASK & BIT(item) -> NEW_MASK : OLD_MASK))
  };
#endif
  is_allowed = (required_mask & ~peer_mask) == 0 && HAS_INTACT_MAJORITIES;
  /* A leaving replica that has erased the shard shows that the step has ended. */
  if
  :: !is_allowed && (settled_mask & peer_mask) && (OWN_MASK & ~peer_mask) == 0 ->
    required_mask = OWN_MASK;
    is_allowed = IS_MAJORITY(counted_mask, OWN_MASK)
  :: else
  fi
}

inline try_cold_start() {
  IS_RECOVERING;
  check_cold_start();
  if
  :: is_allowed -> finish_recovery(required_mask)
  :: else -> assert(peer_mask != ALL_MASK || loss_count > TOLERATED_LOSS_COUNT)
  fi
}

#define HAS_WRONG_MAJORITY(placement) \
  (placement + 1 >= saved_placement && \
   IS_MAJORITY(placement_masks[placement] & recovered_mask & ~holder_mask, GET_MASK(placement)))

active proctype run_nodes() {
  byte self;
  byte mask;
  d_step {
    placement_masks[OLD] = ALL_MASK;
    recovered_mask = OLD_MASK;
    intact_mask = OLD_MASK;
    settled_mask = OLD_MASK
  }
  do
  :: atomic {
    select (self : 0 .. NODE_COUNT - 1);
    if
    :: !HAS(ALL_MASK)
    :: else ->
      if
      :: skip
      :: d_step { adopt_placement() }
      :: d_step { observe_end_of_step() }
#ifdef MAX_LOSS_COUNT
      :: d_step { self == 0; recovered_mask = 0; source_mask = 0 }
#else
      :: d_step { cut_power() }
#endif
      :: d_step { MAY_LOSE_DISK; lose_disk() }
      /* A blank disk takes any placement, and knows of no step. */
      :: d_step { PLACEMENT < LAST_PLACEMENT && MAY_LOSE_DISK; lose_disk(); move_to_next_placement() }
      :: d_step { try_cold_start() }
      :: IS_RECOVERING || (saved_placement == 0 && HAS(recovered_mask)) ->
        select (mask : 1 .. ALL_MASK);
        if
        :: d_step { IS_RECOVERING && COUNT(mask) == 1 && (mask & PEER_MASK & witness_masks[self]); ask_donors(mask) }
        :: d_step { IS_RECOVERING && IS_QUORUM(mask, PEER_MASK & recovered_mask, OWN_MASK); finish_recovery(mask) }
        :: d_step {
          IS_RECOVERING && PLACEMENT != OLD && MAY_USE_HANDOVER &&
            IS_QUORUM(mask, PEER_MASK & source_mask, PREVIOUS_MASK);
          finish_recovery(mask | source_mask & BIT(self))
        }
        :: d_step {
          saved_placement == 0 && IS_QUORUM(mask, PEER_MASK & recovered_mask, OWN_MASK);
          saved_placement = PLACEMENT + 1;
          holder_mask = mask
        }
        :: else
        fi
      fi
    fi;
    self = 0;
    mask = 0;
    assert(saved_placement == 0 ||
           !(HAS_WRONG_MAJORITY(OLD) || HAS_WRONG_MAJORITY(NEW) || HAS_WRONG_MAJORITY(REVERSED)))
  }
  od
}
