"""Records a moderated call of every kind of client while nodes fail, and checks the record."""
