# Independent check

The first runs are in progress; this entry will list them.
