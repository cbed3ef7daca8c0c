# Coming back without a storm
