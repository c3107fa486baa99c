"""A large network is learned region by region, and the parts are joined into one model."""
