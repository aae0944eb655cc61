"""Records what browsers send and receive while nodes fail, and checks P2 to P5, P8 and chat."""
