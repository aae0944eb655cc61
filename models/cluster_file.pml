/*
 * The cluster file beside applies, copies, registrations, power losses and a restore. The register
 * that stores it is one variable; directory.pml expands it. It asserts that:
 * - the stored file has every change that was confirmed, and that no restore has lost;
 * - `fetch` gets a file from a node whose disk has one;
 * - after a successful `reload`, the node runs the copied edit;
 * - once the nodes have nothing left to do, the copied edit is stored;
 * - the stored file has the addresses of the running directory nodes.
 *
 * A file's content is a set of changes, each a bit, so edits do not conflict. Each macro that the
 * model tests with #ifdef restores one rule of release 0.6.0.
 */

#define NODE_COUNT 2
#define FIRST_APPLY 1
#define SECOND_APPLY 2
#define REGISTRATION 4
#define COPY 8
/* The directory nodes are on new machines. */
#define MOVE 16

/* Revision 0 is the generated file, or none. */
typedef File {
  byte revision;
  byte changes;
}

typedef Node {
  File installed;
  /* The changes of the installed file's answer. */
  byte merge_base;
  File followed;
  /* Its memory: the latest read of the register. */
  File known;
}

File stored;
File backup;
Node nodes[NODE_COUNT];
bit has_majority = 1;
bit is_moved;
bit is_copied;
byte confirmed_changes;

#ifdef HIGHER_REVISION_WINS
#define RUNNING(node) \
  (node.followed.revision > node.installed.revision -> node.followed.changes : node.installed.changes)
#else
#define RUNNING(node) (node.followed.changes | (node.installed.changes & ~node.merge_base))
#endif

#ifdef COPY_IS_NEVER_STORED
#define HAS_EDITS(node) false
#else
#define HAS_EDITS(node) (node.followed.revision > 0 && (RUNNING(node) & ~node.followed.changes))
#endif

#define copy_file(target, source) target.revision = source.revision; target.changes = source.changes
#define clear_file(file) file.revision = 0; file.changes = 0

inline select_node() {
  if
  :: index = 0
  :: index = 1
  fi
}

/* Sets `answer`. */
inline ask_node() {
#ifdef RESTARTED_NODE_REPORTS_NO_FILE
  copy_file(answer, nodes[index].known)
#else
  if
  :: nodes[index].followed.revision > nodes[index].known.revision ->
    copy_file(answer, nodes[index].followed)
  :: else -> copy_file(answer, nodes[index].known)
  fi
#endif
}

#define store_changes(new_changes) \
  stored.changes = (new_changes); \
  stored.revision++; \
  copy_file(nodes[index].known, stored); \
  assert((confirmed_changes & ~stored.changes) == 0)

proctype apply(byte change) {
  File answer;
  byte index;
  byte base_revision;
  do
  :: atomic { select_node(); ask_node() };
#ifdef FIRST_APPLY_NAMES_ONLY_A_REVISION
    /* A second request gives the revision that the node runs. */
    base_revision = (answer.revision > 0 -> answer.revision : nodes[index].followed.revision);
#else
    base_revision = answer.revision;
#endif
    atomic {
      has_majority;
      if
      :: base_revision == stored.revision && (stored.changes & MOVE) == (answer.changes & MOVE) ->
        store_changes(answer.changes | change);
        confirmed_changes = confirmed_changes | change;
        clear_file(answer);
        base_revision = 0;
        index = 0;
        break
      :: else -> clear_file(answer); base_revision = 0; index = 0
      fi
    }
  od
}

proctype register() {
  byte index;
  atomic {
    has_majority;
    select_node();
    store_changes((stored.revision > 0 -> stored.changes : RUNNING(nodes[index])) | REGISTRATION);
    confirmed_changes = confirmed_changes | REGISTRATION;
    index = 0
  }
}

/* Fetches or not, edits, copies the file to one node, and reloads it. */
proctype copy() {
  File answer;
  byte index;
  if
  :: atomic {
      select_node();
      ask_node();
      assert(answer.revision > 0 || nodes[index].followed.revision == 0)
    }
  :: skip
  fi;
  atomic {
    select_node();
    if
#ifndef HIGHER_REVISION_WINS
    /* The node refuses a file whose base it no longer has. */
    :: answer.revision > 0 && answer.revision < nodes[index].followed.revision
#endif
    :: is_moved
    :: else ->
      nodes[index].installed.revision = answer.revision + 1;
      nodes[index].installed.changes = answer.changes | COPY;
      nodes[index].merge_base = answer.changes;
      is_copied = 1;
      assert(RUNNING(nodes[index]) & COPY)
    fi;
    clear_file(answer);
    index = 0
  }
}

proctype follow(byte index) {
end:
  do
  :: atomic {
      has_majority && nodes[index].known.revision != stored.revision ->
      copy_file(nodes[index].known, stored)
    }
  :: atomic {
      nodes[index].known.revision > nodes[index].followed.revision ->
      copy_file(nodes[index].followed, nodes[index].known);
      assert(((nodes[index].followed.changes & MOVE) != 0) == is_moved)
    }
  :: atomic {
      has_majority && nodes[index].followed.revision == stored.revision && HAS_EDITS(nodes[index]) ->
      store_changes(RUNNING(nodes[index]))
    }
  od
}

proctype fail() {
  byte index;
  atomic { copy_file(backup, stored) };
  atomic {
    has_majority = 0;
    for (index : 0 .. NODE_COUNT - 1) { clear_file(nodes[index].known) }
  };
  if
  :: has_majority = 1
  /* All machines are lost, and the backup is restored onto new ones. */
  :: atomic {
      backup.revision > 0 ->
      for (index : 0 .. NODE_COUNT - 1) {
        clear_file(nodes[index].followed);
        nodes[index].installed.revision = 0;
        nodes[index].installed.changes = MOVE;
        nodes[index].merge_base = MOVE
      };
      is_moved = 1;
      is_copied = 0;
      copy_file(stored, backup);
#ifndef RESTORE_KEEPS_BACKUP_ADDRESSES
      stored.revision++;
      stored.changes = stored.changes | MOVE;
#endif
      confirmed_changes = confirmed_changes & backup.changes;
      has_majority = 1
    }
  fi
}

init {
  atomic {
    run follow(0);
    run follow(1);
    run apply(FIRST_APPLY);
    run apply(SECOND_APPLY);
    run register();
    run copy();
    run fail()
  };
  timeout;
  assert(!is_copied || (stored.changes & COPY))
}
