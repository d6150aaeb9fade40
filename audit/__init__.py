"""A black-box audit of flowdisk's promises. It shares no code with the product or its tools."""
