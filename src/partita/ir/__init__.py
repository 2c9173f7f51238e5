"""Types, expressions and relational operators, and the analyses that lowering and optimization share."""
