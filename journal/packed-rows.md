# A million keys at one owner
