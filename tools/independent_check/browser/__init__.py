"""Records what browsers send and receive while nodes fail, and checks P2 to P5."""
