# Messages and packets between nodes
